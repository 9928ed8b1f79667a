//! `convoy keys`: makes a cluster's authority, a folder for each machine, and tokens.
//!
//! Running it again on the same folder adds to it. It never replaces the authority or a token.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use convoy_api::tokens::{self, Entry, Scope};
use convoy_net::Authority;

use crate::certificate::Certificate;
use crate::key_folder::{
    AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, TOKENS_FILE, read_text, read_tokens, tokens_text,
};
use crate::whole_file;

const AUTHORITY_KEY_FILE: &str = "ca.key";
/// In every certificate, so that a machine's own tools can reach its node.
const LOOPBACK_NAMES: [&str; 3] = ["localhost", "127.0.0.1", "::1"];
/// Apple's systems refuse a server's certificate that spans over 825 days, and ours start two days
/// early. This leaves room for any way of counting.
const APPLE_DAYS_MAX: u16 = 820;
const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

#[derive(clap::Args)]
pub struct Args {
    /// The machines to make or renew certificates for. Join one machine's names and addresses with
    /// commas, as in node1.example,10.0.0.1 [default in a new folder: localhost]
    #[arg(value_name = "HOST")]
    hosts: Vec<String>,
    /// Renew the certificate of every machine in the folder, for the names that it has
    #[arg(long, conflicts_with = "hosts")]
    renew: bool,
    /// The folder to create or add to
    #[arg(long, value_name = "DIR", default_value = "keys")]
    out: PathBuf,
    /// Add a token, such as alice=dispatch or gateway=ingest,read. A new folder also gets one named
    /// after each scope
    #[arg(long = "token", value_name = "NAME=SCOPES", value_parser = parse_token)]
    tokens: Vec<(String, Vec<Scope>)>,
    /// Take a token off the list
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    revoke: Vec<String>,
    /// How long the machines' certificates last
    #[arg(long, default_value_t = APPLE_DAYS_MAX, value_parser = clap::value_parser!(u16).range(1..=7_300))]
    days: u16,
}

fn parse_name(name: &str) -> Result<String> {
    let is_plain = |c: char| c.is_alphanumeric() || "._-@".contains(c);
    ensure!(
        (1..=64).contains(&name.len()) && !name.starts_with('.') && name.chars().all(is_plain),
        "a name is 1 to 64 letters, digits or ._-@, and does not start with a dot"
    );
    Ok(name.to_owned())
}

fn parse_token(text: &str) -> Result<(String, Vec<Scope>)> {
    let (name, scopes) = text.split_once('=').context("expected NAME=SCOPE, as in alice=read")?;
    Ok((parse_name(name)?, scopes.split(',').map(str::parse).collect::<Result<_, _>>()?))
}

/// The files to write. They are all worked out first, so that a bad flag changes nothing.
#[derive(Default)]
struct Files(Vec<(PathBuf, String, u32)>);

impl Files {
    fn add(&mut self, path: PathBuf, text: &str, mode: u32) {
        self.0.push((path, text.to_owned(), mode));
    }
}

pub fn run(mut args: Args) -> Result<()> {
    let mut files = Files::default();
    let out = args.out.clone();
    let is_new = ![AUTHORITY_FILE, AUTHORITY_KEY_FILE].iter().any(|name| out.join(name).exists());
    let mut entries = Vec::new();
    if args.renew {
        args.hosts = known_hosts(&out)?;
    }
    if is_new {
        let authority = Authority::generate()?;
        files.add(out.join(AUTHORITY_KEY_FILE), &authority.key, SECRET);
        files.add(out.join(AUTHORITY_FILE), &authority.certificate, PUBLIC);
        if args.hosts.is_empty() {
            args.hosts.push("localhost".into());
        }
        add_hosts(&args, &authority, &mut files)?;
        args.tokens.extend(Scope::ALL.map(|scope| (scope.to_string(), vec![scope])));
    } else {
        if !args.hosts.is_empty() {
            let certificate = read_text(&out.join(AUTHORITY_FILE))?;
            let key = read_text(&out.join(AUTHORITY_KEY_FILE))?;
            add_hosts(&args, &convoy_net::PemPair { certificate, key }, &mut files)?;
        }
        entries = read_tokens(&out.join(TOKENS_FILE))?;
    }
    change_tokens(&args, &mut entries, &mut files)?;

    for name in &args.revoke {
        // The holder may have taken the only copy.
        let _ = fs::remove_file(out.join("tokens").join(name));
    }
    for (path, text, mode) in &files.0 {
        write(path, text, *mode)?;
    }
    let list = tokens_text(entries)?;
    write(&out.join(TOKENS_FILE), &list, SECRET)?;
    for entry in fs::read_dir(out.join("hosts")).into_iter().flatten() {
        let folder = entry?.path();
        if folder.is_dir() {
            write(&folder.join(TOKENS_FILE), &list, SECRET)?;
        }
    }
    if !args.hosts.is_empty() && args.days > APPLE_DAYS_MAX {
        eprintln!(
            "Apple's devices may refuse these certificates: --days is over {APPLE_DAYS_MAX}."
        );
    }
    let out = out.display();
    eprintln!(
        "Copy {out}/hosts/HOST to each machine, for its node's --keys. A running node reads \
        it again on SIGHUP, and on Linux by itself."
    );
    eprintln!("Give each client {out}/{AUTHORITY_FILE} and one token from {out}/tokens.");
    eprintln!("Keep {out}/{AUTHORITY_KEY_FILE} off the nodes: it can admit any machine.");
    Ok(())
}

/// Each machine of a folder, as it would be named on the command line.
fn known_hosts(out: &Path) -> Result<Vec<String>> {
    let (folder, mut hosts) = (out.join("hosts"), Vec::new());
    for entry in fs::read_dir(&folder).with_context(|| format!("--renew: {}", folder.display()))? {
        let entry = entry?;
        if entry.path().is_dir() {
            let path = entry.path().join(CERTIFICATE_FILE);
            let old =
                Certificate::from_pem(&read_text(&path)?).context(path.display().to_string())?;
            hosts.push(format!("{},{}", entry.file_name().display(), old.names.join(",")));
        }
    }
    Ok(hosts)
}

fn add_hosts(args: &Args, pair: &convoy_net::PemPair, files: &mut Files) -> Result<()> {
    let authority = Authority::from_key(&pair.key).context(AUTHORITY_KEY_FILE)?;
    for host in &args.hosts {
        let mut names: Vec<_> = host.split(',').collect();
        let folder = args.out.join("hosts").join(names[0]);
        names.extend(LOOPBACK_NAMES);
        names.sort_unstable();
        names.dedup();
        let own = authority.issue(&names, args.days)?;
        files.add(folder.join(AUTHORITY_FILE), &pair.certificate, PUBLIC);
        files.add(folder.join(CERTIFICATE_FILE), &own.certificate, PUBLIC);
        files.add(folder.join(KEY_FILE), &own.key, SECRET);
    }
    Ok(())
}

fn change_tokens(args: &Args, entries: &mut Vec<Entry>, files: &mut Files) -> Result<()> {
    let has = |entries: &[Entry], name: &str| entries.iter().any(|entry| entry.name == name);
    for name in &args.revoke {
        ensure!(has(entries, name), "--revoke {name}: there is no such token");
        entries.retain(|entry| entry.name != *name);
    }
    for (name, scopes) in &args.tokens {
        ensure!(!has(entries, name), "the token {name} exists; add --revoke {name} to replace it");
        let (token, entry) = tokens::generate(name, scopes);
        files.add(args.out.join("tokens").join(name), &format!("{token}\n"), SECRET);
        entries.push(entry);
    }
    Ok(())
}

fn write(path: &Path, text: &str, mode: u32) -> Result<()> {
    whole_file::write(path, text, mode)?;
    eprintln!("wrote {}", path.display());
    Ok(())
}
