# N102: a restart with `--broker` spelt another way strands the spool

State: fixed

**Found by** an independent tester (a model), with Mosquitto.

**How it showed.** After a slash was added to the broker's URL, most of 50 acknowledged positions were never stored, and nothing said so. A new `--client-id`, `--spool` or `--no-spool` did the same.

**Cause.** The default folder's name is a hash of that spelling and the client ID, and no other folder was looked at.

**Fix.** At its start a bridge looks into every default folder, and takes or names each file by the rule of [N101](N101-shared-spool-eats-other-bridges-messages.md).
A file of 0.6.0 in another folder is only named, since it does not tell how it was to be read. A folder that an earlier `--spool` named cannot be found.

**Test.** Seen to fail with the fix switched off: `a_bridge_finds_its_messages_though_its_flags_have_changed`, in `bridge/src/mqtt/spool.rs`.

**Cost.** None beyond N101's.
