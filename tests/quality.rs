//! Holds the rules to the error rates that `docs/quality.md` states. Several crates' tests include it.

const PAGE: &str = include_str!("../docs/quality.md");

/// Takes the name of each rate, the errors that were counted, and in how many cases.
///
/// # Panics
/// If a count is not the page's. One that has got better fails too, or it could later get worse unseen.
pub fn assert_as_stated(rates: &[(&str, usize, usize)]) {
    let mut differences = Vec::new();
    for (name, errors, cases) in rates {
        let row = PAGE.lines().find(|row| row.starts_with(&format!("| `{name}` |")));
        let stated = row.and_then(|row| row.split('|').nth(3)).map_or("nothing", str::trim);
        let measured = format!("{errors} of {cases}");
        if stated.replace(',', "") != measured {
            differences.push(format!("{name}: {measured}, and the page says {stated}"));
        }
    }
    assert!(
        differences.is_empty(),
        "docs/quality.md differs. Mend the rule if a rate is worse, and the page if it is better: {differences:#?}"
    );
}
