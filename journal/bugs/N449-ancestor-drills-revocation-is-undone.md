# N449: a revocation that an owner has from its backup of a drill is undone

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A drill revoked a token and was backed up. A restore of that backup took over. A restore of an older backup on new machines then took the token.

**Cause.** The entry stayed under the drill's name. A restore goes by owners, but not by their ancestors.

**Fix.** A restore writes every revocation that it hears of as it begins under its own name too. Before, it did so only for drills that were not its ancestors.
An ancestor's entry that only the store has is left as it is, if the store is silent at that time.

**Test.** `a_revocation_that_an_owner_has_from_its_backup_of_a_drill_binds_later_restores` in `crates/node/tests/simulation/compaction/journals.rs`, seen to fail.

**Cost.** Each restore adds an empty file for each revoked token. A silent node can hold up its first step by 2 s more.
