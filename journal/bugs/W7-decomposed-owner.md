# W7: an owner's name in decomposed Unicode is another owner

State: fixed

**Found by** an independent tester (a model), among 196 variants of files.

**How it showed.** A plan for `owner:Müller` missed, in silence, the vehicles whose file spelt the `ü` as `u` and a combining mark.

**Cause.** Names were compared in lower case, code point by code point.

**Fix.** `Phrase` also brings both sides to Unicode's composed form (NFC). That covers the tags of plans, mutes and filters, and searches. What is stored stays as it was sent.

**Test.** `composed_and_decomposed_letters_match`, in `service/src/phrase.rs`, was seen to fail. The bug has no script.

**Cost.** One more pass over a name that is not ASCII. The library was already part of the build.
