# C55: three confirmations in the console overwrite a colleague's save

State: fixed. Found by an independent tester (a model).

**How it showed.** While a question was open, a colleague saved. An import of tags then put back a watch and a cargo that had been removed. Deleting a zone dropped one that had become a zone of risk. Deleting a webhook missed a change of `parallel`.

**Cause.** Each confirmation compared its own choice of fields.

**Fix.** An import's digest covers all present tags of the file's vehicles, and an import under way stops at any change that it would overwrite. A webhook is compared by all fields but those of its progress, so a new one is covered by default.
A zone is compared by all three things that its deletion changes.

**Not chosen.** One version for all the rules, compared across the question. Any tenant's edit of a tag raises it, so a busy cluster could delete nothing.

**What remains.** The list of webhooks shows no secret and no certificate, so a deletion does not notice that only those have changed.

**Tests.** Three in `dispatch/browser/changes.test.js`, and `an_agreement_does_not_cover_putting_back_…`.
