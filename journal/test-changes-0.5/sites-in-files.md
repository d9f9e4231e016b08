# Two tests that changing sites made wrong

| Old | New | Why it is as strict |
|---|---|---|
| `test_a_failed_handover_leaves_the_running_node_as_it_was` made its successor unfit by adding a site to the file. | It renames the node's own site. | A longer list is now allowed. The refusal, its message and all later checks are the same. |
| `test_a_browser_shows_the_status_page` expected a dead site's health after its name. | Its standing comes between them. | The page has a new column, which is now checked too. |
