"""A limit of the machine ends no node that could go on."""

import resource

from loopback_fabric import Fabric, eventually
from test_claimed_players import reaches_a_server

FORWARDERS = ["east-forwarder", "west-forwarder", "central-forwarder"]
MOST_BYTES = 1 << 30


def test_a_flow_log_at_the_limit_on_file_sizes_only_leaves_lines_out(files: Fabric) -> None:
    log = files.folder / "flows.jsonl"
    with log.open("w") as sparse:
        sparse.truncate(MOST_BYTES)
    for node in files.nodes:
        files.edit(node, '["7777"]', '["7777"]\nplacement = "claimed"')
        files.edit(node, "[node]\n", f'[node]\nflow_log = "{log}"\n')
    files.start_all()
    for node in FORWARDERS:
        resource.prlimit(files.processes[node].pid, resource.RLIMIT_FSIZE, (MOST_BYTES, MOST_BYTES))
    assert not reaches_a_server(files, 5000)
    eventually(lambda: sum(files.status(node)["flow_log_left_out"] for node in FORWARDERS) > 0)
    assert files.post("east-agent", "/claim?ports=7777") == 200
    assert files.play(5001)[0] == "east"
