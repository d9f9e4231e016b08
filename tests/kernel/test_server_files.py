"""The files that name each connection's server must be as new as the table, in whichever agent reads them."""

import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from echo_matches import Match, Player, answers, hand_over, matches_lab
from harness import PROGRAM, Lab, let_nodes_look, wait_until
from strict_host import HOST, TCP, UDP, wait_for_hosts


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("server-files")) as running:
        yield running


@pytest.fixture(scope="module")
def state(lab: Lab, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """The agent's state_dir, which the lab itself would keep in memory."""
    config, folder = Path(lab.backend(0, 0)["config"]), tmp_path_factory.mktemp("state")
    config.write_text(re.sub("state_dir = .*", f'state_dir = "{folder}"', config.read_text()))
    restart_agent(lab)
    yield folder
    shutil.rmtree(f"{(folder / 'table').resolve()}.files", ignore_errors=True)


def join(lab: Lab, port: int) -> list[Player]:
    return [Player(lab, kind, port) for kind in (TCP, UDP)]


def restart_agent(lab: Lab) -> None:
    lab.take_agent_away(0, 0, 100)
    lab.wait_for_agent(0, 0)
    wait_for_hosts(lab, 1)


def test_a_restored_state_dir_changes_no_claim_and_no_players_server(
    lab: Lab, state: Path, tmp_path: Path
) -> None:
    if not (state / "table").is_symlink():
        pytest.skip("no table moves within a container, or from a tmpfs")
    first, second = Match(lab, 11), Match(lab, 12)
    first.claim(7411)
    assert Player(lab, UDP, 7411).ask() == first.name
    let_nodes_look()
    backup = [shutil.copy(file, tmp_path) for file in state.iterdir() if not file.is_symlink()]
    first.release(7411)
    second.claim(7411)
    first.claim(7412)
    players = join(lab, 7411)
    assert answers(players) == {second.name}
    let_nodes_look()
    for replace_agent in (hand_over, restart_agent):
        for file in backup:
            shutil.copy(file, state)
        replace_agent(lab)
        assert answers(players + join(lab, 7411)) == {second.name}
        assert answers(join(lab, 7412)) == {first.name}


def test_no_handover_goes_ahead_before_the_disk_has_every_server(lab: Lab, state: Path) -> None:
    (state / "servers").unlink(missing_ok=True)
    (state / "servers").symlink_to("/dev/full")
    (state / "servers.new").mkdir()  # Nor can it be replaced.
    match = Match(lab, 13)
    match.claim(7413)
    players = join(lab, 7413)
    assert answers(players) == {match.name}
    with pytest.raises(subprocess.CalledProcessError):
        lab.run(HOST, PROGRAM, "agent", "--take-over", "--config", lab.backend(0, 0)["config"])
    wait_until(
        lambda: any("has yet to take" in log.read_text() for log in lab.folder.rglob("*.log")), "the reason"
    )
    assert answers(players) == {match.name}
    (state / "servers.new").rmdir()
    wait_until((state / "servers").is_file, "the file is mended")
    restart_agent(lab)
    assert answers(players) == {match.name}
