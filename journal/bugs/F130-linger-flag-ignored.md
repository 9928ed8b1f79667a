# F130: a cluster that was founded with a lingering of 3 ignores `--linger-slices 8`

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes to calls and ingest.

**How it showed.** The node starts, and the cluster keeps 3. Any other value stops the node and names the difference.

**Cause.** The fix of [F17](F17-new-id-at-corners.md) lets a node with today's default start in such a cluster. By then the options have been merged, and a given 8 looks like the default. We kept that fix, since without it no node of 0.4.0 would start after its upgrade.

**Fix.** The node notes whether a flag, its file or `--settings` names `linger_slices`. A value that is named must be the founding's, or one that `admin set` has since given the cluster.
Otherwise the node stops and names the difference, as for any other setting.

A cluster from before 0.4.0, which has no lingering at all, still takes either release's defaults in silence. `convoy up` writes every setting into its nodes' files, so there a named value proves nothing, and 0.4.0 accepted it.

**Test.** `a_node_takes_over_the_lingering_of_0_4_unless_it_is_given_another`, in `cli/tests/processes/node.rs`. The tester's script passes.

**Cost.** None.
