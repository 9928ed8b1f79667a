# F453: `sim` exits with 0 and leaves `--planted` empty when a reader goes

State: fixed

**Found by** a developer (a model), for `sim --planted F | head`, and an independent tester (a model), on clients: the script `F453-sim-exits-0-cut-short.py`.

**How it showed.** The list of what was planted had 0 bytes. With `-o FIFO`, 1,000 of 9 million bytes were delivered, and nothing was said.

**Cause.** Any broken pipe ends a command with success, which is meant for standard output. It came before the list was written.

**Fix.** `cli/src/commands/sim.rs`. If standard output's reader goes, the list is still written whole. If the reader of a named file goes, the command fails.

**Tests.** `the_generator_lists_what_it_planted_though_its_reader_leaves` and `the_generator_fails_if_the_reader_of_a_named_file_leaves`, in `cli/tests/processes/traffic.rs`.

**Cost.** `sim -o /dev/stdout | head` now fails, as `export` does.
