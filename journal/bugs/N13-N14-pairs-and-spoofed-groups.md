# N13 and N14: no pair was found, and spoofed trackers made a convoy

State: fixed

**Found by** independent testers (models).

**N13.** With `group_size` 2, `density` stayed 3, so two vehicles alone were never a cluster. The density now counts as the group's size if that is less.
The test is `a_group_size_of_two_finds_a_pair` in `detect/tests/stories.rs`.

**N14.** Vehicles that all jumped to one false position stayed together there, and nothing recorded how they had come. Such a group's start is now [marked as suspect](../slow-trackers.md#suspect-groups).
The test is `a_group_is_suspect_if_most_members_jumped_there`, in the same file.

Trackers that drift to a placeholder, or start there, are [G10](G10-placeholder-group-is-unmarked.md).
