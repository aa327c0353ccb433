//! A service's name from what the system says of its process.

use super::scripts;

const NAME_BYTES_MAX: usize = 100;
/// Proxies and helpers that often run beside an app. A process's short name has at most 15 bytes.
const SIDECARS: [&str; 17] = [
    "envoy",
    "pilot-agent",
    "linkerd2-proxy",
    "consul-dataplan",
    "daprd",
    "haproxy",
    "nginx",
    "caddy",
    "traefik",
    "stunnel",
    "oauth2-proxy",
    "kube-rbac-proxy",
    "pgbouncer",
    "cloud-sql-proxy",
    "vault",
    "fluent-bit",
    "otelcol",
];

pub(super) fn is_sidecar(program: &str) -> bool {
    SIDECARS.iter().any(|sidecar| program.starts_with(sidecar)) || program.ends_with("exporter")
}

#[derive(Default)]
pub(super) struct Facts {
    pub executable_name: String,
    pub arguments: Vec<String>,
    pub working_folder: std::path::PathBuf,
    pub cgroup: String,
    pub started_by_systemd: bool,
    /// `OTEL_SERVICE_NAME` and `HOSTNAME` from its environment.
    pub declared_name: Option<String>,
    pub hostname: Option<String>,
    /// Its container's other processes get no names of their own.
    pub stands_for_container: bool,
}

impl Facts {
    pub fn service(&self) -> String {
        let declared = self.declared_name.as_deref().filter(|name| !name.is_empty());
        let name = declared.map(str::to_owned).or_else(|| self.workload()).or(self.unit().map(str::to_owned));
        let name = name.or_else(|| self.script()).or_else(|| self.configured_proxy());
        let name = name.as_deref().unwrap_or(&self.executable_name);
        name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned()
    }

    /// The pod's name, or the container's short id.
    pub fn container(&self) -> Option<&str> {
        let mut words = self.cgroup.split(|letter: char| !letter.is_ascii_alphanumeric());
        self.pod().or(words.rfind(|word| word.len() == 64).map(|id| &id[..12]))
    }

    fn pod(&self) -> Option<&str> {
        self.hostname.as_deref().filter(|name| self.cgroup.contains("kubepods") && name.len() <= NAME_BYTES_MAX)
    }

    fn workload(&self) -> Option<String> {
        let workload = workload_of(self.pod()?);
        let is_beside_app = is_sidecar(&self.executable_name) && !self.stands_for_container;
        Some(if is_beside_app { format!("{workload}-{}", self.executable_name) } else { workload.to_owned() })
    }

    /// Programs that a unit's own process started, as cron and sshd do, are not that service.
    fn unit(&self) -> Option<&str> {
        let unit = self.cgroup.lines().find_map(|path| path.rsplit('/').next()?.strip_suffix(".service"))?;
        unit.split('@').next().filter(|_| self.started_by_systemd)
    }

    fn configured_proxy(&self) -> Option<String> {
        let program = Some(&self.executable_name).filter(|program| is_sidecar(program))?;
        scripts::configured_name(program, &self.arguments)
    }

    pub fn script(&self) -> Option<String> {
        scripts::name(&self.executable_name, &self.arguments, &self.working_folder)
    }
}

/// Drops what Kubernetes adds to a workload's name: an ordinal, or up to two parts from its alphabet without vowels.
fn workload_of(pod: &str) -> &str {
    fn strip(name: &str, lengths: std::ops::RangeInclusive<usize>, alphabet: &str) -> Option<usize> {
        let (stem, suffix) = name.rsplit_once('-')?;
        (lengths.contains(&suffix.len()) && suffix.chars().all(|letter| alphabet.contains(letter)))
            .then_some(stem.len())
    }
    const GENERATED: &str = "bcdfghjklmnpqrstvwxz2456789";
    const DIGITS: &str = "0123456789";
    let owner =
        |end: usize| strip(&pod[..end], 6..=10, GENERATED).or(strip(&pod[..end], 8..=10, DIGITS)).unwrap_or(end);
    &pod[..strip(pod, 5..=5, GENERATED).map(owner).or(strip(pod, 1..=4, DIGITS)).unwrap_or(pod.len())]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn command(line: &str) -> Facts {
        let arguments: Vec<_> = line.split(' ').map(str::to_owned).collect();
        Facts {
            executable_name: arguments[0].clone(),
            arguments,
            working_folder: "/srv/cart".into(),
            ..Facts::default()
        }
    }

    #[test]
    fn a_program_is_named_by_its_script_and_never_by_another_argument() {
        for (line, name) in [
            ("nginx -c shop.js", "nginx"),
            ("python3.11 -u /opt/billing.py --port 80", "billing"),
            ("python3 -m http.server", "http.server"),
            ("python3 -c print('secret')", "python3"),
            ("node --token hunter2 dist/server.js", "cart"),
            ("java -Xmx1g -jar ledger.jar", "ledger"),
            ("java -cp lib.jar com.shop.Payments", "Payments"),
            ("node /srv/search/bin/www", "search"),
            ("node . --token hunter2", "cart"),
            ("python3 -m app.main", "cart"),
            ("python3 manage.py runserver", "cart"),
            ("php-fpm8.2 master process (/etc/php/fpm.conf)", "php-fpm8.2"),
            ("php8.2 mailer.php", "mailer"),
        ] {
            assert_eq!(command(line).service(), name);
        }
    }

    #[test]
    fn an_app_is_named_for_itself_and_not_for_its_server() {
        for (line, name) in [
            ("gunicorn /venv/bin/gunicorn -w 8 -b unix:socket orders:app", "orders"),
            ("python3 /venv/bin/gunicorn -c gunicorn.conf.py catalog.wsgi:application", "catalog"),
            ("python3 -m gunicorn --bind localhost:8000 shop.orders:create_app()", "shop.orders"),
            ("python3 -m gunicorn shop.orders", "shop.orders"),
            ("python3 -m gunicorn --chdir /srv/stock app:app", "stock"),
            ("python3 -m gunicorn --chdir=../stock app:app --env KEY=user:hunter2", "stock"),
            ("python3 -m gunicorn apps:billing_app", "billing"),
            ("gunicorn: master [orders:app]", "orders"),
            ("python3.11 -m uvicorn --workers 2 checkout:app", "checkout"),
            ("python3.11 /venv/bin/uvicorn app.main:app", "cart"),
            ("python3 -m flask --app ledger run", "ledger"),
            ("python3 /venv/bin/fastapi run fraud.py", "fraud"),
            ("uwsgi --http :80 --module=reports.wsgi", "reports"),
            ("python3 /venv/bin/celery -A orders worker", "orders-celery"),
            ("puma 6.4.2 (tcp://0.0.0.0:3000) [cart]", "cart"),
            ("node /srv/cart/node_modules/.bin/tsx src/search.ts", "search"),
        ] {
            assert_eq!(command(line).service(), name, "{line}");
        }
    }

    #[test]
    fn a_sidecar_is_told_from_its_app() {
        let in_pod = |line| Facts { cgroup: "/kubepods/x".into(), hostname: Some("cart-0".into()), ..command(line) };
        assert_eq!([in_pod("node").service(), in_pod("envoy").service()], ["cart", "cart-envoy"]);
        assert_eq!(Facts { stands_for_container: true, ..in_pod("envoy") }.service(), "cart");
    }

    #[test]
    fn proxies_are_told_apart_by_their_configurations() {
        for (line, name) in [
            ("haproxy -f /etc/haproxy/haproxy.cfg -p /run/haproxy.pid", "haproxy"),
            ("haproxy -f haproxy.cfg -f lb.cfg", "haproxy-lb"),
            ("envoy --config-path=/etc/front-envoy.yaml", "envoy-front"),
            ("envoy -c etc/istio/proxy/envoy-rev.json", "envoy"),
            ("nginx -c /srv/edge.conf", "nginx-edge"),
            ("pgbouncer pgbouncer.ini", "pgbouncer"),
            ("ledger --keys keys.json", "ledger"),
        ] {
            assert_eq!(command(line).service(), name);
        }
    }

    #[test]
    fn a_pod_is_named_by_its_workload() {
        for (pod, name) in [
            ("cart-7d9c5b6f4d-x2k9q", "cart"),
            ("kafka-12", "kafka"),
            ("log-agent-b7zzq", "log-agent"),
            ("web-proxy", "web-proxy"),
        ] {
            let facts = Facts { cgroup: "/kubepods.slice/x".into(), hostname: Some(pod.into()), ..command("node") };
            assert_eq!((facts.service().as_str(), facts.container()), (name, Some(pod)));
        }
    }

    #[test]
    fn a_unit_names_only_its_own_process() {
        let facts = Facts { cgroup: "/system.slice/api@2.service".into(), ..command("curl") };
        assert_eq!(facts.service(), "curl");
        assert_eq!(Facts { started_by_systemd: true, ..facts }.service(), "api");
    }
}
