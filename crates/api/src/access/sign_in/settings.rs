//! The identity provider's settings, and what its claims grant. It does no I/O.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::Tenant;
use crate::access::issued::NewToken;
use crate::tokens::{Entry, Scope};

#[derive(Clone, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = SignIn)]
pub(crate) struct Settings {
    /// Exactly as the provider's tokens have it. HTTPS, or HTTP on loopback.
    #[schema(example = "https://login.example")]
    pub issuer: String,
    /// The audience of the tokens that are accepted.
    pub client_id: String,
    /// It is never shown.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_secret: Option<String>,
    /// Certificate authorities to trust besides the public ones, in PEM.
    pub ca: Option<String>,
    /// What to ask the provider for, besides `openid`. By default `email` and `profile`.
    pub request: Option<Vec<String>>,
    /// The claim that names a person in the log. By default `email`, or failing that `sub`.
    name_claim: Option<String>,
    /// By default `groups`. Dots name a nested one, such as `realm_access.roles`.
    roles_claim: Option<String>,
    /// The scope that each role has over the whole fleet.
    #[serde(default)]
    roles: BTreeMap<String, Scope>,
    /// The claim that names a person's tenant. Whoever has it gets only `tenant_roles`.
    tenant_claim: Option<String>,
    #[serde(default)]
    tenant_roles: BTreeMap<String, Scope>,
    /// How long a sign-in to the console lasts. By default 12 hours.
    pub session_s: Option<u32>,
}

/// `None` only if the token plainly lacks it. One that cannot be read is null: it lies within something
/// that is no object, or the provider has left it to be fetched from elsewhere.
fn claim<'a>(claims: &'a Value, name: &str) -> Option<&'a Value> {
    let Some(fields) = claims.as_object() else { return Some(&Value::Null) };
    let field = |key| fields.get(key).or(claims["_claim_names"].get(key).and(Some(&Value::Null)));
    // A key may have dots of its own, as a URL has.
    let nested = |(dot, _)| claim(field(&name[..dot])?, &name[dot + 1..]);
    field(name).or_else(|| name.match_indices('.').find_map(nested))
}

impl Settings {
    pub fn check(&self) -> Result<(), &'static str> {
        if !self.tenant_roles.values().all(|it| it.suits_tenants()) {
            Err("a tenant's role may have ingest, read or dispatch")
        } else if self.tenant_claim.is_none() && !self.tenant_roles.is_empty() {
            Err("tenant_roles needs tenant_claim")
        } else {
            Ok(())
        }
    }

    pub fn has_tenants(&self) -> bool {
        self.tenant_claim.is_some()
    }

    /// Whether these settings might give less to a person whom `old` ones gave a session. That does not
    /// record the person's roles, so any role that has lost one of its scopes counts.
    pub fn may_deny(&self, old: &Self, session: &Entry) -> bool {
        let [had, has] = [old, self]
            .map(|it| if session.tenant.is_some() { &it.tenant_roles } else { &it.roles });
        let mut held = had.iter().filter(|it| session.scopes.contains(it.1));
        (self.roles_claim(), &self.tenant_claim) != (old.roles_claim(), &old.tenant_claim)
            || held.any(|(role, scope)| !has.get(role).is_some_and(|it| it.includes(*scope)))
    }

    fn roles_claim(&self) -> &str {
        self.roles_claim.as_deref().unwrap_or("groups")
    }

    /// What somebody with these verified claims may do. A claim that is missing or odd never widens that.
    pub fn grant(&self, claims: &Value) -> Result<NewToken, String> {
        let named = claim(claims, self.name_claim.as_deref().unwrap_or("email"));
        let name =
            named.and_then(Value::as_str).or(claims["sub"].as_str()).unwrap_or_default().to_owned();
        let tenant = self.tenant_claim.as_ref().and_then(|it| claim(claims, it));
        let tenant = tenant.map(Tenant::deserialize).transpose();
        let tenant =
            tenant.map_err(|why| format!("{name}'s tenant claim cannot be read: {why}"))?;
        let known = if tenant.is_some() { &self.tenant_roles } else { &self.roles };
        let roles_claim = self.roles_claim();
        let roles = claim(claims, roles_claim).unwrap_or(&Value::Null);
        let roles = roles.as_array().map_or(std::slice::from_ref(roles), Vec::as_slice);
        let held = Vec::from_iter(roles.iter().filter_map(|role| known.get(role.as_str()?)));
        let scopes = Vec::from_iter(Scope::ALL.into_iter().filter(|it| held.contains(&it)));
        if scopes.is_empty() {
            return Err(format!("{name} has no role of convoy's in the claim {roles_claim:?}"));
        }
        let expires_in_s = self.session_s.or(Some(12 * 3_600));
        Ok(NewToken { name, scopes, tenant, expires_in_s, adopt: false })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_session_ends_with_any_setting_that_may_have_granted_it_and_with_no_other() {
        let old = json!({
            "issuer": "", "client_id": "", "tenant_claim": "firm",
            "roles": {"desk": "dispatch", "it": "admin"}, "tenant_roles": {"desk": "dispatch"},
        });
        let people = [
            json!({"groups": "desk"}),
            json!({"groups": "it"}),
            json!({"groups": "desk", "firm": "a"}),
        ];
        for (key, value, ended) in [
            ("roles", json!({"desk": "read", "it": "admin"}), [true, false, false]),
            ("roles", json!({"desk": "admin", "new": "read"}), [false, true, false]),
            ("tenant_roles", json!({}), [false, false, true]),
            ("roles_claim", json!("groups"), [false; 3]),
            ("roles_claim", json!("roles"), [true; 3]),
            ("tenant_claim", json!("org"), [true; 3]),
        ] {
            let mut new = old.clone();
            new[key] = value;
            let [old, new] = [&old, &new].map(|it| Settings::deserialize(it).unwrap());
            let ends = |claims| {
                let NewToken { scopes, tenant, .. } = old.grant(claims).unwrap();
                new.may_deny(&old, &Entry { tenant, ..crate::tokens::generate("", &scopes).1 })
            };
            assert_eq!(people.each_ref().map(ends), ended, "{key}");
        }
    }

    #[test]
    fn a_tenant_claim_that_cannot_be_read_is_refused() {
        let tenant = |name: &str, mut claims: Value| {
            let roles = json!({"staff": "read"});
            let settings = Settings::deserialize(json!({
                "issuer": "", "client_id": "", "tenant_claim": name, "roles": roles, "tenant_roles": roles,
            }));
            claims["groups"] = "staff".into();
            settings.unwrap().grant(&claims).ok().map(|it| json!(it.tenant))
        };
        for org in [json!(null), json!({"id": null}), json!([{"id": "a"}]), json!("a")] {
            assert_eq!(tenant("org.id", json!({"org": org})), None, "{org}");
        }
        assert_eq!(tenant("org.id", json!({"_claim_names": {"org": "source"}})), None);
        assert_eq!(tenant("org.id", json!({"org": {}})), Some(Value::Null));
        let spaced = json!({"https://a.example/org": {"id": "a"}});
        assert_eq!(tenant("https://a.example/org.id", spaced), Some("a".into()));
    }

    #[test]
    fn a_tenants_person_never_gets_the_whole_fleet() {
        let settings = Settings::deserialize(json!({
            "issuer": "", "client_id": "", "roles_claim": "realm.roles", "roles": {"room": "admin"},
            "tenant_claim": "firm", "tenant_roles": {"haulier": "read"},
        }));
        let settings = settings.unwrap();
        let grant = |roles: Value, firm: Value| {
            let mut claims = json!({"sub": "7", "realm": {"roles": roles}, "firm": firm});
            claims.as_object_mut().unwrap().retain(|_, it| !it.is_null());
            settings.grant(&claims).ok().map(|it| json!([it.name, it.scopes, it.tenant]))
        };
        assert_eq!(grant(json!("room"), Value::Null), Some(json!(["7", ["admin"], null])));
        assert_eq!(
            grant(json!(["room", "haulier"]), json!("a")),
            Some(json!(["7", ["read"], "a"]))
        );
        assert_eq!(grant(json!(["haulier"]), Value::Null), None);
        for odd in [json!(""), json!("A Ltd"), json!(["a", "b"]), json!(7)] {
            assert_eq!(grant(json!(["room", "haulier"]), odd), None);
        }
    }
}
