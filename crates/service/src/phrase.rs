//! Text that somebody searches for.

use icu_normalizer::ComposingNormalizer;
use serde::{Deserialize, Serialize};

/// It matches whatever its case, and whether its accents are composed or not.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Phrase(String);

fn folded(text: &str) -> String {
    ComposingNormalizer::new_nfc().normalize(&text.to_lowercase()).into_owned()
}

impl Phrase {
    pub fn new(text: &str) -> Self {
        Self(folded(text))
    }

    pub fn is_in(&self, text: &str) -> bool {
        if !text.is_ascii() || self.0.is_empty() {
            return folded(text).contains(&self.0);
        }
        let phrase = self.0.as_bytes();
        text.as_bytes().windows(phrase.len()).any(|part| part.eq_ignore_ascii_case(phrase))
    }

    pub fn is(&self, text: &str) -> bool {
        if text.is_ascii() { text.eq_ignore_ascii_case(&self.0) } else { folded(text) == self.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn composed_and_decomposed_letters_match() {
        let forms = ["M\u{fc}ller", "MU\u{308}LLER"];
        for (phrase, text) in [forms, [forms[1], forms[0]]].map(|[a, b]| (Phrase::new(a), b)) {
            assert!(phrase.is(text) && phrase.is_in(&format!("{text} GmbH")));
            assert!(!phrase.is("Muller"));
        }
    }
}
