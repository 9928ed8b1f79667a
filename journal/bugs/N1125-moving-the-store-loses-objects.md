# N1125: the manual's move of the store leaves history lost

State: fixed. Found by an independent tester (a model).

**How it showed.** After "copy its objects and then change `history_store`", files were `LOST`. Only the old bucket had them.

**Cause.** The procedure was wrong. The nodes upload to the old place until their restart.

**Fix.** The manual has the operator copy again after the last restart. No node has both stores, so none can fetch what the copy lacks.

**Test.** None in the repository. The tester's script passes with that second copy.
