//! A tenant's vehicle is stored as `TENANT::ID`.

pub const SEPARATOR: &str = "::";
const NAME_BYTES_MAX: usize = 40;

pub fn is_name(text: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&text.len())
        && text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_'))
}

/// A stored ID's tenant, and the ID as that tenant knows it.
pub fn split(stored: &str) -> Option<(&str, &str)> {
    let (tenant, rest) = stored.split_at(stored.find(':')?);
    Some((tenant, rest.strip_prefix(SEPARATOR)?)).filter(|it| is_name(it.0) && !it.1.is_empty())
}

/// Whether a tenant may grow to hold `own` of something that all share, which leaves `free` of its `limit`.
/// The first half goes to whoever comes. Of the second, each leaves much more than it holds.
pub fn may_hold(own: u64, free: u64, limit: u64) -> bool {
    free >= limit / 2 || own <= free / 8
}
