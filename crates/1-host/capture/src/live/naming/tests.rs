use std::path::Path;

use super::*;

fn command(line: &str) -> Facts {
    let arguments: Vec<_> = line.split(' ').map(str::to_owned).collect();
    Facts { executable_name: arguments[0].clone(), arguments, working_folder: "/srv/cart".into(), ..Facts::default() }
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
        ("php-fpm8.2 master process (/etc/php/fpm.conf)", "php-fpm"),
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
    let in_pod = |line| Facts { pod: pod_named("cart-0"), ..command(line) };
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
        (
            "logistics-platform-customs-declaration-exporter-api-5b7589nmhvx",
            "logistics-platform-customs-declaration-exporter-api",
        ),
        (
            "logistics-platform-customs-declaration-exporter-job-293312pkpdc",
            "logistics-platform-customs-declaration-exporter-job",
        ),
    ] {
        let facts = Facts { pod: pod_named(pod), ..command("node") };
        assert_eq!((facts.service().as_str(), facts.container().as_deref()), (name, Some(pod)));
    }
}

#[test]
fn a_unit_names_only_its_own_process() {
    let facts = Facts { cgroup: "/system.slice/api@2.service".into(), ..command("curl") };
    assert_eq!(facts.service(), "curl");
    assert_eq!(Facts { started_by_systemd: true, ..facts }.service(), "api");
}

fn pod_named(name: &str) -> Option<Pod> {
    Some(Pod { name: name.into(), ..Pod::default() })
}

#[test]
fn every_length_of_a_deployments_name_gives_one_service_through_a_rollout() {
    for length in 1..=70 {
        let deployment = "a".repeat(length);
        let [old, new] = [("5b7589d4f6", "nmhvx"), ("747f77488", "qhrlh")].map(|(hash, random)| {
            let prefix = format!("{deployment}-{hash}-");
            Facts { pod: pod_named(&format!("{prefix:.58}{random}")), ..command("node") }.service()
        });
        assert_eq!([&old, &new], [&format!("{deployment:.58}"); 2]);
    }
}

#[test]
fn no_secret_becomes_a_name_whatever_its_spelling_and_place() {
    let lines = [
        "java -jar ledger.war -password %",
        "java -jar ledger %",
        "java -jar app.jar %",
        "java @options %",
        "java shop.lower %",
        "java -cp  shop.Main %",
        "java -m shop/shop.Main -cp %",
        "java --new-option % shop.Ledger",
        "python3 -u ledger --key %",
        "python3 -uc pass %",
        "python3 -c pass -m %",
        "python3 - %",
        "python3 -X % ledger.py",
        "python3 -m flask run --key %",
        "python3 -m flask reset %",
        "python3 -m gunicorn app:app --env %",
        "python3 -m gunicorn --new-option % app:app",
        "python3 -m gunicorn -c settings.py -- %",
        "uvicorn main:app --ssl-keyfile-password %",
        "celery -b % worker",
        "rq worker --url %",
        "npm start %",
        "npm start --app %",
        "node --token % server.js",
        "node --new-flag ledger %",
        "node -e 1 %",
        "node --eval=1 %",
        "node start %",
        "node node_modules/.bin/tsx --token % main.ts",
        "deno run --token % main.ts",
        "deno eval %",
        "bun start %",
        "ruby -we 1 %",
        "ruby -w ledger %",
        "perl -le 1 %",
        "php -r 1 %",
        "php -d % index.php",
        "php -- -p %",
        "php -n -- %",
        "python3 -- - %",
        "flask add-client --app %",
        "dotnet run %",
        "beam.smp -- -setcookie % -extra -name %",
        "oauth2-proxy --cookie-secret %",
        "cloud-sql-proxy --token %",
        "haproxy -L %",
    ];
    let secrets = "Canary Canary.js canary.py canary.jar a.Canary canary:canary /x/canary canary.json canary.dll";
    for (line, secret) in lines.iter().flat_map(|line| secrets.split(' ').map(move |secret| (line, secret))) {
        let line = line.replace('%', secret);
        let name = command(&line).service();
        assert!(!name.to_lowercase().contains("canary"), "`{line}` is named {name}");
    }
}

#[test]
fn an_app_on_a_java_server_is_named_for_its_instance() {
    for (line, name) in [
        ("java -cp b.jar -Dcatalina.base=/srv/billing org.apache.catalina.startup.Bootstrap start", "billing"),
        ("java -Dcatalina.base=/opt/billing/apache-tomcat-9.0.85 org.apache.catalina.startup.Bootstrap", "billing"),
        ("java -Dcatalina.base=/var/lib/tomcat10 org.apache.catalina.startup.Bootstrap start", "tomcat"),
        (
            "java -jar /opt/wildfly/jboss-modules.jar org.jboss.as.standalone -Djboss.server.base.dir=/srv/billing/standalone",
            "billing",
        ),
        (
            "java -jar /opt/wildfly/jboss-modules.jar -Djboss.server.base.dir=/opt/wildfly/standalone -Dpass=Canary",
            "wildfly",
        ),
        ("java -Djetty.base=/srv/billing -jar /opt/jetty/start.jar", "billing"),
        ("java -jar /opt/jetty/start.jar", "cart"),
        ("java -jar /opt/wlp/bin/tools/ws-server.jar billing", "billing"),
        ("java -jar /opt/wlp/bin/tools/ws-server.jar --password=Canary", "liberty"),
        ("java -Dweblogic.Name=billing -Dweblogic.management.password=Canary weblogic.Server", "billing"),
    ] {
        assert_eq!(command(line).service(), name, "{line}");
    }
}

#[test]
fn launchers_builds_and_releases_give_way_to_the_app() {
    for (line, name) in [
        ("java -jar ledger.war -password Canary77", "ledger"),
        ("java org.springframework.boot.loader.launch.JarLauncher", "cart"),
        ("java -cp /opt/orders org.springframework.boot.loader.JarLauncher", "orders"),
        ("java -jar target/quarkus-app/quarkus-run.jar", "cart"),
        ("java -jar build/libs/app.jar", "cart"),
        ("java -Dx=y --add-opens a/b=c -jar target/orders-1.4.2-SNAPSHOT.jar", "orders"),
        ("java -jar orders-all.jar", "orders"),
        ("java -jar shard-2.jar", "shard-2"),
        ("java com.shop.orders.Application", "orders"),
        ("java -cp target/classes:lib/* com.shop.Main", "cart"),
        ("java -cp libs/* kafka.Kafka server.properties", "kafka"),
        ("node .next/standalone/server.js", "cart"),
        ("node .output/server/index.mjs", "cart"),
        ("node node_modules/@remix-run/serve/dist/cli.js build/index.js", "cart"),
        ("node /srv/search/releases/9f8e7d6/index.js", "search"),
        ("dotnet bin/Release/net8.0/publish/App.dll", "cart"),
        ("python3 -um billing", "billing"),
        ("python3 /venv/bin/celery -A orders:cel worker", "orders-celery"),
        ("beam.smp -W w -- -root /usr/lib/erlang -- -noshell -s rabbit boot", "rabbitmq"),
        ("beam.smp -- -setcookie x -sname chat@host", "chat"),
    ] {
        assert_eq!(command(line).service(), name, "{line}");
    }
}

fn folder_with(files: &[(&str, &str)]) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (path, text) in files {
        let path = folder.path().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
    }
    folder
}

#[test]
fn an_app_in_a_folder_that_says_nothing_is_named_by_its_manifest() {
    for (line, file, text) in [
        ("node server.js", "app/package.json", r#"{"author": {"name": "x"}, "name": "@shop/orders"}"#),
        (
            "java org.springframework.boot.loader.JarLauncher",
            "app/META-INF/MANIFEST.MF",
            "Implementation-Title: orders\r\n",
        ),
    ] {
        let root = folder_with(&[(file, text)]);
        let facts = Facts { root: root.path().into(), working_folder: "/app".into(), ..command(line) };
        assert_eq!(facts.service(), "orders");
    }
}

#[test]
fn a_pod_tells_its_clusters_domain() {
    let root = folder_with(&[("etc/resolv.conf", "search prod.svc.k8s.example.com svc.k8s.example.com\n")]);
    let pod = Pod::find("/kubepods/x", Some("db-0".into()), root.path(), root.path()).unwrap();
    assert_eq!(pod.domain.unwrap(), "k8s.example.com");
}

#[test]
fn a_pod_is_known_under_either_cgroup_driver_and_keeps_its_namespace() {
    let uid = "0a1b2c3d-1111-2222-3333-444455556666";
    let cgroups = [format!("/../../pod{uid}/abc"), format!("/kubepods-burstable-pod{}.slice/x", uid.replace('-', "_"))];
    let logged = format!("logs/prod_db-0_{uid}/db/0.log");
    for cgroup in cgroups {
        for (file, text, names) in [
            (logged.as_str(), "", ["db.prod", "db-0.prod"]),
            ("etc/resolv.conf", "search staging.svc.cluster.local svc.cluster.local\n", ["db.staging", "db-0.staging"]),
            ("run/secrets/kubernetes.io/serviceaccount/namespace", "test", ["db.test", "db-0.test"]),
            ("var/run/secrets/kubernetes.io/serviceaccount/namespace", "default", ["db", "db-0"]),
            ("etc/resolv.conf", "search example.com\n", ["db", "db-0"]),
        ] {
            let root = folder_with(&[(file, text)]);
            let pod = Pod::find(&cgroup, Some("db-0".into()), root.path(), &root.path().join("logs"));
            let facts = Facts { pod, ..command("postgres") };
            assert_eq!([facts.service(), facts.container().unwrap()], names);
        }
    }
    assert_eq!(Pod::find("/system.slice/podman.service", Some("db-0".into()), Path::new("/"), Path::new("/")), None);
}

/// As the agent finds a process of this program that has set its title, and perhaps its short name with it.
fn titled(executable: &str, title: &str, sets_short_name: bool, root: &Path) -> Facts {
    let (arguments, short_name) =
        (vec![title.to_owned()], format!("{:.15}", if sets_short_name { title } else { executable }));
    let executable_name = program(&short_name, Some(executable), Some(executable), &arguments);
    Facts { executable_name, arguments, root: root.into(), ..command(executable) }
}

#[test]
fn no_title_of_up_to_four_words_gives_its_secret_away() {
    let root = folder_with(&[("srv/cart/mailer.php", "")]);
    for executable in
        "php ruby perl node python3.11 java dotnet bun uvicorn gunicorn celery pgbouncer ledger".split(' ')
    {
        for secret in "Canary canary.py a.Canary /x/canary canary:app canary.ini --key=canary".split(' ') {
            let words = ["", executable, "mailer.php", "worker", "-p", "-m", "--", secret];
            for number in 0..words.len().pow(4) {
                let title = [0, 1, 2, 3].map(|place| words[number / words.len().pow(place) % words.len()]).join(" ");
                for sets_short_name in [false, true].into_iter().filter(|_| title.contains(secret)) {
                    let name = titled(executable, &title, sets_short_name, root.path()).service();
                    assert!(!name.to_lowercase().contains("cana"), "{executable} as `{title}` is named {name}");
                }
            }
        }
    }
}

#[test]
fn a_title_gives_a_script_that_exists_or_a_known_servers_app() {
    let root = folder_with(&[("srv/cart/mailer.php", ""), ("srv/search/bin/www", "")]);
    for (executable, title, name) in [
        ("php", "mailer.php -p Canary", "mailer"),
        ("php", "mailer: Canary", "mailer"),
        ("node", "node /srv/search/bin/www", "search"),
        ("node", "PM2 v5.3.0: God Daemon (/root/.pm2)", "PM2"),
        ("ruby", "importer -p Canary", "cart"),
        ("ruby", "sidekiq 7.2.0 cart [0 of 5 busy]", "cart-sidekiq"),
        ("python3.11", "gunicorn: master [orders:app]", "orders"),
        ("nginx", "nginx: master process /usr/sbin/nginx -c /srv/edge.conf", "nginx-edge"),
    ] {
        assert_eq!(titled(executable, title, true, root.path()).service(), name);
    }
}

#[test]
fn an_operand_that_is_no_file_is_no_script() {
    let root = folder_with(&[("srv/cart/ledger.js", "")]);
    let name = |line| Facts { root: root.path().into(), ..command(line) }.service();
    assert_eq!(["node ledger", "node Canary", "perl -i.sum -e Canary"].map(name), ["ledger", "cart", "cart"]);
    assert_eq!(name("python3 bin/invoicer"), "invoicer", "it may have left its first folder");
}

#[test]
fn a_programs_words_hold_none_of_its_arguments() {
    for (line, words) in [
        ("python3.11 -u /opt/billing.py --password billing.hunter2", "python3.11 /opt/billing.py"),
        ("java -Dkey=ledger.x -jar /srv/ledger.jar db://root:hunter2@db/ledger", "java /srv/ledger.jar"),
        ("node srv/@acme/pins-1.4+b7/index.js hunter2", "node srv/@acme/pins-1.4+b7/index.js"),
        ("python3 server.py hunter2", "python3 server.py cart"),
        ("python3 -c print('secret')", "python3"),
        ("redis-server --requirepass hunter2", "redis-server"),
    ] {
        assert_eq!(command(line).program_words(), words);
    }
    let cut_short = Facts { executable_name: "payment-card-va".into(), ..command("./payment-card-vault hunter2") };
    assert_eq!(cut_short.program_words(), "./payment-card-vault");
}
