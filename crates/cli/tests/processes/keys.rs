use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;

use convoy_client::ConnectArgs;
use rustix::process::Signal;

use crate::support::{Running, Site, eventually, fixes, save, saved, signal, status};

#[test]
fn secrets_are_private_and_a_second_run_only_adds() {
    let site = Site::new();
    site.run("keys a.example,192.0.2.1");
    let mode = |name: &str| fs::metadata(site.path(name)).unwrap().permissions().mode() & 0o777;
    assert_eq!(["keys", "keys/tokens", "keys/hosts/a.example"].map(mode), [0o700; 3]);
    assert_eq!(
        ["keys/ca.key", "keys/tokens/admin", "keys/hosts/a.example/node.key"].map(mode),
        [0o600; 3]
    );
    assert!(
        !site
            .read("keys/hosts/a.example/tokens.toml")
            .contains(site.read("keys/tokens/admin").trim())
    );

    let kept = || {
        ["keys/ca.pem", "keys/tokens/admin", "keys/hosts/a.example/node.key"]
            .map(|name| site.read(name))
    };
    let before = kept();
    site.run("keys b.example --token alice=dispatch,ingest --revoke read");
    assert_eq!(kept(), before);
    let list = site.read("keys/hosts/a.example/tokens.toml");
    assert!(list.contains("\"alice\"") && !list.contains("name = \"read\""));

    let check = |folder: &str, host: &str| {
        format!("node --check --data d --keys keys/hosts/{folder} --host {host} --seeds a:1")
    };
    site.run(&check("a.example", "192.0.2.1"));
    site.run(&check("b.example", "b.example"));
    site.refuse(&check("b.example", "a.example"), "not valid for name");

    site.refuse("keys --token alice=read", "exists");
    site.refuse("keys --token ../x=read", "a name is");
    site.refuse("keys c.example ../x", "not a host name");
    assert!(!site.path("keys/hosts/c.example").exists());
}

#[test]
fn a_cluster_with_keys_takes_only_its_own_clients_and_peers() {
    let site = Site::new();
    site.run("keys");
    let nodes = site.up("--nodes 3 --keys keys/hosts/localhost");
    let url = format!("https://127.0.0.1:{}", site.port);
    assert_eq!(nodes[0].url, url);
    let holder = |name: &str| ConnectArgs {
        token: Some(site.read(&format!("keys/tokens/{name}"))),
        ca: Some(site.path("keys/ca.pem")),
        ..ConnectArgs::of_urls([&url])
    };
    save(&holder("ingest"), &fixes("v", 50));
    assert_eq!(saved(&holder("read")), 50);
    let ask = format!("status --url {url} --ca keys/ca.pem");
    site.refuse(&ask, "401");
    site.refuse(&format!("{ask} --token {}", site.read("keys/tokens/ingest")), "403");

    let revoked = format!("{ask} --token {}", site.read("keys/tokens/read"));
    site.run("keys --revoke read --token alice=read");
    let hang_up = |logged: &str| {
        signal(nodes[0].pid, Signal::HUP);
        eventually(logged, || site.read("cluster/node-0.log").contains(logged));
    };
    hang_up("read the tokens again");
    site.refuse(&revoked, "401");
    let list = site.read("keys/tokens.toml");
    fs::write(site.path("keys/hosts/localhost/tokens.toml"), "cut sh").unwrap();
    hang_up("kept the old tokens");
    assert_eq!(saved(&holder("alice")), 50);
    fs::write(site.path("keys/hosts/localhost/tokens.toml"), list).unwrap();

    // The second trusts the cluster's authority, but has its certificate from another.
    site.run("keys --out other");
    let trusted = site.read("keys/ca.pem") + &site.read("other/ca.pem");
    fs::write(site.path("other/hosts/localhost/ca.pem"), trusted).unwrap();
    for (index, keys) in [(3, ""), (4, "--keys other/hosts/localhost")] {
        let flags = format!("node {keys} {} {}", site.seed_flag(), site.node_flags(index));
        let log = File::create(site.path("log")).unwrap();
        let _stranger = Running(site.command(&flags).stderr(log).spawn().unwrap());
        eventually("a refusal", || site.read("log").contains("are the keys the same?"));
        assert_eq!(status(&holder("admin")).nodes.len(), 3);
    }
    assert!(site.read("cluster/node-0.log").contains("refused a connection"));
}

#[test]
fn a_key_folder_that_is_replaced_as_a_whole_is_read_each_time() {
    let site = Site::new();
    site.run("keys");
    let install = |old: &str| {
        fs::create_dir(site.path("new")).unwrap();
        for file in fs::read_dir(site.path("keys/hosts/localhost")).unwrap().flatten() {
            fs::copy(file.path(), site.path("new").join(file.file_name())).unwrap();
        }
        fs::rename(site.path("installed"), site.path(old)).ok();
        fs::rename(site.path("new"), site.path("installed")).unwrap();
    };
    install("none");
    let nodes = site.up("--nodes 1 --keys installed");
    for name in ["read", "dispatch"] {
        let token = site.read(&format!("keys/tokens/{name}"));
        let ask = format!("status --url {} --ca keys/ca.pem --token {token}", nodes[0].url);
        let is_refused = || {
            String::from_utf8_lossy(&site.command(&ask).output().unwrap().stderr)
                .contains("unknown")
        };
        assert!(!is_refused());
        site.run(&format!("keys --revoke {name}"));
        install(name);
        eventually("a refusal", is_refused);
    }
}

#[test]
fn a_certificate_near_its_end_is_a_problem_until_it_is_renewed() {
    let site = Site::new();
    site.run("keys localhost a.example,192.0.2.1,2001:db8::1 --days 5");
    let connect = ConnectArgs {
        token: Some(site.read("keys/tokens/read")),
        ca: Some(site.path("keys/ca.pem")),
        ..ConnectArgs::of_urls([format!("https://127.0.0.1:{}", site.port)])
    };
    site.up("--nodes 1 --keys keys/hosts/localhost");
    let warns = |it: &String| it.contains("a certificate expires within 5 days");
    eventually("a warning", || status(&connect).problems.iter().any(warns));

    site.run("up --stop --data cluster");
    let authority = site.read("keys/ca.pem");
    site.run("keys --renew");
    assert_eq!(site.read("keys/ca.pem"), authority);
    for host in ["a.example", "192.0.2.1", "2001:db8::1"] {
        site.run(&format!(
            "node --check --data d --keys keys/hosts/a.example --host {host} --seeds a:1"
        ));
    }
    site.up("--nodes 1 --keys keys/hosts/localhost");
    eventually("no warning", || {
        let status = status(&connect);
        status.nodes[0].health.certificate_left_s.is_some() && status.problems.is_empty()
    });
}

#[test]
fn certificates_span_no_more_than_apple_allows() {
    let site = Site::new();
    site.run("keys");
    let pem = site.read("keys/hosts/localhost/node.pem");
    let (_, pem) = x509_parser::pem::parse_x509_pem(pem.as_bytes()).unwrap();
    let validity = pem.parse_x509().unwrap().validity.clone();
    // Both ends count.
    let span_s = validity.not_after.timestamp() - validity.not_before.timestamp() + 1;
    assert!((800 * 86_400..=825 * 86_400).contains(&span_s), "{span_s}");
}

#[test]
fn an_https_certificate_that_clients_would_refuse_is_refused() {
    let site = Site::new();
    site.run("keys a.example");
    let check = "node --check --data d --keys keys/hosts/a.example --host a.example --seeds a:1 \
        --https-certificate https.pem --https-key https.key --public-url https://www.example";
    let write = |name: &str, last_year| {
        let mut params = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
        params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        fs::write(site.path("https.pem"), params.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(site.path("https.key"), key.serialize_pem()).unwrap();
    };
    write("www.example", 2020);
    site.refuse(check, "it expired at 2020-01-01");
    write("other.example", 4000);
    site.refuse(check, "clients are sent to www.example");
    write("www.example", 4000);
    site.run(check);
    fs::copy(site.path("keys/ca.key"), site.path("https.key")).unwrap();
    site.refuse(check, "--https-certificate");
}
