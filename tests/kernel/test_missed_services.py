"""An agent is away while a forced change of the services moves its players' port."""

import tomllib
from pathlib import Path
from select import select
from socket import AF_INET, SOCK_DGRAM

import pytest
from harness import PROGRAM, wait_until
from one_host import HOST, one_host_lab, restart_agent
from test_services import CHAT_PORT, apply, service


@pytest.mark.parametrize("first_port", [CHAT_PORT, 7198])
def test_its_players_reach_no_second_server(tmp_path: Path, first_port: int) -> None:
    with (
        one_host_lab(tmp_path) as lab,
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as first,
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as second,
    ):
        host = lab.backend(1, 0)
        file, vips = Path(host["config"]), [lab.vips[AF_INET]]
        text = file.read_text()
        game = tomllib.loads(text)["service"][0]["name"]
        first.bind((vips[0] if first_port == CHAT_PORT else "", first_port))
        second.bind(("", 7199))
        apply(lab, service(game, vips, CHAT_PORT).replace("[7100]", "[1, 7100]") + service("racer", vips, 2))
        if first_port != CHAT_PORT:
            text = text.replace("[[backend]]\n", f'[[backend]]\ntarget = "{host["address"]}:{first_port}"\n')
        file.write_text(
            f'{text}[[backend]]\nname = "new"\nservice = "racer"\ntarget = "{host["address"]}:7199"\n'
        )
        lab.run(HOST, PROGRAM, "config", "reload", file)
        lab.status(host)
        with lab.connect(AF_INET, SOCK_DGRAM, port=CHAT_PORT) as player:
            player.send(b"join")
            assert first.recv(9) == b"join"
            moved = service(game, vips, 1) + service("racer", vips, 2).replace("[2]", "[2, 7100]")
            (tmp_path / "moved.toml").write_text(moved)
            restart_agent(lab, f"{PROGRAM} service apply {tmp_path}/moved.toml --force --timeout 0 -c {file}")

            def newcomer_is_served() -> bool:
                with lab.knock(AF_INET, SOCK_DGRAM, port=CHAT_PORT) as newcomer:
                    newcomer.send(b"new")
                    return bool(select([second], [], [], 0.2)[0])

            def is_settled() -> bool:
                try:
                    player.send(b"old")
                except ConnectionRefusedError:
                    return True
                ready = select([first, second], [], [], 0.2)[0]
                return first in ready and first.recv(9) == b"old"

            wait_until(newcomer_is_served, "the port has moved")
            wait_until(is_settled, "the player is refused, or still has its server")
            while select([second], [], [], 0)[0]:
                assert second.recv(9) == b"new"
