//! A token of the identity provider, and its check.
//!
//! The library gives every standard claim a type, and refuses a token in which any has another. Real
//! providers write `updated_at` as text, or `locale` as an object. So it is shown only the claims
//! that say whether a token is valid, and the signature is checked over the token as it came.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use openidconnect::core::{CoreIdToken, CoreIdTokenVerifier, CoreProviderMetadata};
use openidconnect::{
    ClaimsVerificationError, ClientId, JsonWebKey, JsonWebTokenType, JwsSigningAlgorithm,
    NonceVerifier, SignatureVerificationError,
};
use serde_json::{Map, Value};

const CHECKED_CLAIMS: [&str; 6] = ["iss", "sub", "aud", "exp", "iat", "nonce"];

pub(super) struct Jwt {
    /// Nobody vouches for them until [`Self::verify`] has passed.
    pub claims: Value,
    /// The header, with only the checked claims.
    checked: CoreIdToken,
    /// The header and the payload, as they were signed.
    signed: String,
    signature: Vec<u8>,
}

impl Jwt {
    pub fn parse(text: &str) -> Result<Self, Box<dyn std::error::Error>> {
        let [header, payload, signature] = Vec::from_iter(text.split('.'))[..] else {
            return Err("it does not have three parts".into());
        };
        let claims: Map<String, Value> =
            serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(payload)?)?;
        let mut checked = claims.clone();
        checked.retain(|name, _| CHECKED_CLAIMS.contains(&name.as_str()));
        let checked = BASE64_URL_SAFE_NO_PAD.encode(serde_json::to_vec(&checked)?);
        Ok(Self {
            claims: claims.into(),
            checked: format!("{header}.{checked}.{signature}").parse()?,
            signed: format!("{header}.{payload}"),
            signature: BASE64_URL_SAFE_NO_PAD.decode(signature)?,
        })
    }

    /// Checks the type, issuer, audience, expiry, nonce and signature.
    pub fn verify(
        &self,
        provider: &CoreProviderMetadata,
        client: ClientId,
        nonce: impl NonceVerifier,
    ) -> Result<(), ClaimsVerificationError> {
        let issuer = provider.issuer().clone();
        let types = ["JWT", "at+jwt"].map(|it| JsonWebTokenType::new(it.into()).normalize());
        let verifier =
            CoreIdTokenVerifier::new_public_client(client, issuer, provider.jwks().clone())
                .set_allowed_jose_types(types.into_iter().flatten())
                .set_other_audience_verifier_fn(|_| true)
                // The signature is not that of `checked`.
                .insecure_disable_signature_check();
        self.checked.claims(&verifier, nonce)?;
        self.verify_signature(provider, &verifier)
            .map_err(ClaimsVerificationError::SignatureVerification)
    }

    fn verify_signature(
        &self,
        provider: &CoreProviderMetadata,
        verifier: &CoreIdTokenVerifier,
    ) -> Result<(), SignatureVerificationError> {
        let algorithm = self.checked.signing_alg()?;
        let is_offered = provider.id_token_signing_alg_values_supported().contains(algorithm);
        // Anybody can read the provider's keys, so a shared secret among them would prove nothing.
        if !is_offered || algorithm.uses_shared_secret() {
            let why = format!("{algorithm:?} is not one of the provider's public-key algorithms");
            return Err(SignatureVerificationError::DisallowedAlg(why));
        }
        let key = self.checked.signing_key(verifier)?;
        key.verify_signature(algorithm, self.signed.as_bytes(), &self.signature)
    }
}
