//! `convoy token`: makes, lists and revokes tokens on a running cluster.

use anyhow::Result;
use convoy_api::tokens::Scope;
use convoy_client::{ConnectArgs, Method};
use serde_json::{Value, json};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token, and print it. It cannot be shown again
    Add {
        /// Who holds it, as the log will say
        name: String,
        /// What it may do: ingest, read, dispatch, admin or metrics, with commas between
        #[arg(required = true, value_delimiter = ',')]
        scopes: Vec<Scope>,
        /// Confine it to this tenant's vehicles
        #[arg(long, value_name = "NAME")]
        tenant: Option<String>,
        /// Confirm that the vehicles whose IDs already begin with `NAME::` are this new tenant's
        #[arg(long, requires = "tenant")]
        adopt: bool,
        /// Let it expire after so many days [default: never]
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..=36_500))]
        days: Option<u32>,
    },
    /// Print each token's ID, name, scopes, tenant and expiry, as JSON Lines
    List,
    /// Revoke the token with this ID, or all with this name
    Revoke { id_or_name: String },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    const PATH: &str = "/v1/tokens";
    let client = args.connect.connect()?;
    match args.action {
        Action::Add { name, scopes, tenant, adopt, days } => {
            let seconds = days.map(|days| days * 86_400);
            let new = json!({ "name": name, "scopes": scopes, "tenant": tenant, "adopt": adopt, "expires_in_s": seconds });
            let made: Value = client.request_json(Method::POST, PATH, |it| it.json(&new)).await?;
            println!("{}", made["token"].as_str().unwrap_or_default());
        }
        Action::List => {
            let all: Value = client.request_json(Method::GET, PATH, |it| it).await?;
            all["tokens"].as_array().into_iter().flatten().for_each(|token| println!("{token}"));
        }
        Action::Revoke { id_or_name } => {
            let escaped = String::from_iter(id_or_name.bytes().map(|byte| format!("%{byte:02X}")));
            client.request(Method::DELETE, &format!("{PATH}/{escaped}"), |it| it).await?;
        }
    }
    Ok(())
}
