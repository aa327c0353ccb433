# For scripts/package-agent, which has laid the files out.
%global __os_install_post %{nil}
%global debug_package %{nil}
%global _build_id_links none
# Old releases of rpm read no other.
%global _binary_payload w6.gzdio

Name: reqpath-agent
Version: %{agent_version}
Release: 1
Summary: Reports a host's service calls to a reqpath cluster
License: Apache-2.0 AND LGPL-2.1-or-later
AutoReqProv: no

%description
It watches TCP traffic and changes no service. It is linked statically with
the GNU C Library, which is under the LGPL.

%install
cp -a %{agent_files}/. %{buildroot}

%files
/usr/bin/reqpath-agent
/usr/lib/systemd/system/reqpath-agent.service
/usr/share/doc/reqpath-agent
%dir /etc/reqpath
%config(noreplace) /etc/reqpath/agent.env

%post
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
  systemctl try-restart reqpath-agent.service
fi

%preun
if [ "$1" = 0 ] && [ -d /run/systemd/system ]; then
  systemctl disable --now reqpath-agent.service
fi
