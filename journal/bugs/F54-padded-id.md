# F54: reads with a padded incident ID block all actions

State: fixed

**Found by** an independent tester (a model), on dispatch: the script `dispatch/padded-id-blocks-actions.py`.

**How it showed.** About 1,100 exports whose ID began with 60,000 zeros filled the log's 64 MiB of unfiled entries.
Acknowledgements and mutes then got 429 for up to three minutes.

**Cause.** The ID's slice is parsed as a number, so it can be spelled at any length, and the export was logged under the ID as
sent.

**Fix.** It is logged under the incident's own ID. The other entries that a `read` token can cause hold a checked vehicle ID or
nothing.

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP: `an_export_is_logged_under_the_id_as_the_feed_spells_it`.

**Cost.** Nothing. Exports are still logged without a limit on their rate: it would take about 2,000 a second for three minutes to
fill the log.
