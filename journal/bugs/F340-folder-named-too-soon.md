# F340 and F344: an inherited folder is called unused too soon

State: fixed

**Found by** an independent tester (a model), who was checking the fix of [F300](F300-erasure-leaves-inherited-objects.md), with the scripts `storefix/F340-erase-names-a-folder-still-in-use.py` and `F344-erasing-vanishes-at-a-failover.py`.

| how it showed | cause | fix |
|---|---|---|
| During an upgrade, `admin erase` named a folder to delete, which the cluster still read (F340). | A regression from F300, never released. A leader of 0.4.0 copies only the objects that hold the vehicle. | The folder is named only at cluster version 2. Before that the command asks for the order to be repeated. |
| At a failover, `status` lacked the line `erasing` for a moment (F344). | A new coordinator has no reports, and none was taken for no erasure. | The line then says `unknown`. The advice and the manual ask for `status --wait`, which needs every report. |

**Test.** `nothing_says_too_soon_that_an_inherited_folder_can_go`, in `cli/tests/processes/history.rs`, fails without the fixes.

**Cost.** Status has that line whenever a log has no current copy. In JSON, `erasures_pending` is still 0 then, beside an empty `current`.
