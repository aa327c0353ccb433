//! What an agent would and would not give on this host, and why.
//!
//! It tries what an agent does at its start. The probes are loaded and watch nothing, and no uprobe is attached.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result};
use reqpath_probe::{Error, Probes, Runtime, TlsPlan, Traits, Transfers};
use reqpath_records::Endpoint;

use super::census::Census;
use super::{Scope, SteadyClock, Tap, lacks_for_names};
use crate::Options;

pub struct Finding {
    /// `yes`, `part` or `no`.
    pub grade: &'static str,
    pub subject: String,
    pub text: String,
}

impl Finding {
    fn new(grade: &'static str, subject: impl Display, text: impl Display) -> Self {
        Finding { grade, subject: subject.to_string(), text: text.to_string() }
    }
}

/// The calling thread moves into the scope's namespace and stays there. An error means that no agent could run.
pub fn check(options: &Options, scope: &Scope) -> Result<Vec<Finding>> {
    Tap::open(scope, SteadyClock::start())?;
    scope.enter()?;
    let mut census = Census::new(options).context("cannot look up sockets")?;
    let mut findings = vec![Finding::new("yes", "packets", "TCP's calls, in every protocol that is read")];
    findings.extend([names(), sockets(&census), containers(&census)]);
    let probes = match scope.without_probes {
        true => Err("are turned off".into()),
        false => load_probes().map_err(|cause| format!("cannot run, as probing {cause}")),
    };
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let kernel = format!("Linux {}", release.trim());
    findings.push(match &probes {
        Ok(Transfers::AtSockets) => Finding::new("yes", "probes", format!("{kernel} has verified them all")),
        Ok(Transfers::AtSystemCalls) => Finding::new(
            "part",
            "probes",
            format!(
                "{kernel} has verified them all. They watch system calls, and so miss io_uring and 32-bit programs"
            ),
        ),
        Err(why) => Finding::new(
            "no",
            "probes",
            format!(
                "on {kernel} they {why}. Links rest on timing and shared values, and Unix sockets and TLS are not read"
            ),
        ),
    });
    if probes.is_ok() {
        findings.push(match Probes::allow_uprobes() {
            Ok(()) => Finding::new("yes", "uprobes", "they can read inside TLS, and follow runtimes' tasks"),
            Err(cause) => Finding::new("no", "uprobes", format!("reading TLS and following most runtimes {cause}")),
        });
        findings.extend(services(&mut census, scope));
    }
    Ok(findings)
}

fn load_probes() -> Result<Transfers, Error> {
    // The programs name these two rings by their descriptors.
    let (mut probes, _events, _newcomers) = Probes::load()?;
    probes.verify_all().map(|_| probes.transfers())
}

fn names() -> Finding {
    match Vec::from_iter(lacks_for_names()).join(" and ") {
        lacks if lacks.is_empty() => Finding::new("yes", "names", "of every user's processes"),
        lacks => Finding::new("part", "names", format!("without {lacks}, other users' services may be \"unknown\"")),
    }
}

/// The kernel must find a listener that is made for that.
fn sockets(census: &Census) -> Finding {
    let found = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).and_then(|listener| {
        let address = listener.local_addr()?;
        Ok(census.sockets.listener(Endpoint::new(address.ip(), address.port()), 1))
    });
    match found {
        Ok(Some(_)) => Finding::new("yes", "sockets", "the kernel tells their owners and states"),
        Ok(None) => Finding::new("no", "sockets", "their owners and states need the modules inet_diag and tcp_diag"),
        Err(cause) => Finding::new("part", "sockets", format!("not tried, as loopback takes no listener: {cause}")),
    }
}

fn containers(census: &Census) -> Finding {
    let count = BTreeMap::from_iter(census.containers.values().map(|it| (it.network, ()))).len();
    match (census.adopts_containers, census.enters_containers) {
        (true, true) => Finding::new("yes", "containers", format!("{count} now")),
        (true, false) => {
            Finding::new("part", "containers", format!("{count} now. Looking at their sockets needs CAP_SYS_ADMIN"))
        }
        (false, _) => Finding::new("no", "containers", "only an agent in the host's first network namespace has them"),
    }
}

/// Each is judged by one of its processes.
fn services(census: &mut Census, scope: &Scope) -> Vec<Finding> {
    let (muted, processes) = (census.programs.muted.clone(), census.networked_processes().into_iter());
    let services = BTreeMap::from_iter(processes.map(|(instance, pid)| (instance.service().as_str(), pid as u32)));
    let judge = |(service, pid): (&str, u32)| {
        if muted.contains(service.into()) {
            return vec![Finding::new("no", service, "a rule turns its probes off")];
        }
        let tls = TlsPlan::of(pid).and_then(|plan| plan.is_allowed().map(|()| plan.libraries));
        vec![
            parents(service, pid),
            match tls {
                _ if scope.without_tls_probes => Finding::new("no", service, "reading TLS is turned off"),
                Ok(libraries) => Finding::new("yes", service, format!("its TLS can be read, in {libraries}")),
                Err(cause) => Finding::new("no", service, format!("if it uses TLS, reading that {cause}")),
            },
        ]
    };
    services.into_iter().flat_map(judge).collect()
}

fn parents(service: &str, pid: u32) -> Finding {
    let traits = Traits { has_event_loop: true, has_helpers: true, ..Traits::default() };
    let Some((runtime, plan)) = Runtime::of(pid, traits) else {
        return Finding::new(
            "part",
            service,
            "its threads and event loops can be followed, but no hand-offs among them",
        );
    };
    match plan.and_then(|plan| plan.is_allowed()) {
        Ok(()) => Finding::new("yes", service, format!("the tasks of {runtime:?} can be followed")),
        Err(cause) => Finding::new("part", service, format!("following the tasks of {runtime:?} {cause}")),
    }
}
