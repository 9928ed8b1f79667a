//! Text that somebody searches for.

use serde::{Deserialize, Serialize};

/// It matches whatever its case.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phrase(String);

impl Phrase {
    pub fn new(text: &str) -> Self {
        Self(text.to_lowercase())
    }

    pub fn is_in(&self, text: &str) -> bool {
        if !text.is_ascii() || self.0.is_empty() {
            return text.to_lowercase().contains(&self.0);
        }
        let phrase = self.0.as_bytes();
        text.as_bytes().windows(phrase.len()).any(|part| part.eq_ignore_ascii_case(phrase))
    }

    pub fn is(&self, text: &str) -> bool {
        if text.is_ascii() {
            text.eq_ignore_ascii_case(&self.0)
        } else {
            text.to_lowercase() == self.0
        }
    }
}
