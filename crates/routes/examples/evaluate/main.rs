//! Measures route and pace alerts: `cargo run --release -p convoy-routes --example evaluate -- --help`.

mod chicago;
mod corpus;
mod cost;
mod generated;
mod iboat;
mod plant;
#[path = "../../tests/routes/run.rs"]
mod run;
mod stories;
mod streets;
mod tally;
mod warsaw;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/routes/world.rs"]
mod world;

use clap::Parser;
use convoy_routes::{Census, Lesson};

/// A node's allocator, so that `cost` measures what a node would take.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Precision and recall on the stories and generated traffic, by which a change of rule is judged
    Corpus(corpus::Args),
    /// Accuracy on the generator's traffic, learning as it goes
    Generated(generated::Args),
    /// Accuracy on real shuttle trips with planted anomalies, beside iBOAT
    Chicago(chicago::Args),
    /// Accuracy on real buses with planted detours, learning as it goes
    Warsaw(warsaw::Args),
    /// Time and memory on the generator's traffic
    Cost(cost::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Corpus(args) => corpus::run(&args),
        Command::Generated(args) => generated::run(&args),
        Command::Chicago(args) => chicago::run(&args),
        Command::Warsaw(args) => warsaw::run(&args),
        Command::Cost(args) => cost::run(&args),
    }
}

/// A lesson that counts its fleet so many times, so that the quota is that of a larger one.
fn scaled(lesson: Lesson, scale: u64) -> Lesson {
    let vehicles = lesson.census().vehicles * (scale - 1);
    Lesson::merge([lesson, Lesson::of_census(Census { vehicles, ..Census::default() })])
}
