"""tshark, with the dissector, reads back what the real encoder wrote."""

import json
import os
import re
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import pytest

ROOT = Path(__file__).parents[2]
DISSECTOR = ROOT / "packaging/wireshark/flowfabric.lua"


@pytest.fixture(scope="module")
def samples():
    return json.loads(subprocess.check_output([os.environ["SAMPLE_DATAGRAMS"]]))


def dissect(datagrams, port=7000):
    """A PDML element for each datagram."""
    dump = "".join(f"0 {datagram.hex(' ')}\n" for datagram in datagrams).encode()
    capture = subprocess.check_output(["text2pcap", "-q", "-u", f"{port},{port}", "-", "-"], input=dump)
    command = ["tshark", "-n", "-X", f"lua_script:{DISSECTOR}", "-T", "pdml", "-r", "-"]
    pdml = subprocess.check_output(command, input=capture)
    assert b"Lua Error" not in pdml
    packets = ElementTree.fromstring(pdml).findall("packet")
    assert len(packets) == len(datagrams)
    return packets


def shown(element, pattern):
    return [field.get("show") for field in element.iter("field") if re.fullmatch(pattern, field.get("name"))]


@pytest.mark.parametrize("port", [7000, 45123])
def test_every_message_shows_the_values_that_were_written(samples, port):
    packets = dissect([bytes.fromhex(sample["hex"]) for sample in samples], port)
    for sample, packet in zip(samples, packets, strict=True):
        outer = packet.find("proto[@name='flowfabric']")
        assert shown(outer, r"flowfabric\.message") == sample["messages"]
        assert shown(outer, r"flowfabric\.(?!message)\w+") == sample["values"]
        for name, value in sample["header"].items():
            assert shown(outer, rf"flowfabric\.header\.{name}") == [str(value)]
        assert shown(packet, r"(tcp|udp)\.srcport") == [str(port), *sample["inner_ports"]]
        assert not shown(packet, r"flowfabric\.malformed")


def test_fields_have_the_names_of_the_source():
    source = "".join(
        path.read_text()
        for pattern in ["fabric/*/messages.h", "wire/fields.h", "wire/tunnel.h", "membership/*.h"]
        for path in (ROOT / "src").glob(pattern)
    )
    layouts = re.findall(r'^  (?:\{ ")?([A-Z]\w+)(?:",| =) "(.*)"', DISSECTOR.read_text(), re.MULTILINE)
    assert layouts
    for name, layout in layouts:
        body = re.search(rf"^struct {name} \{{(|.*?^)\}}", source, re.MULTILINE | re.DOTALL)[1]
        members = re.findall(r"^  (?! |static)[^(/\n]*?(\w+)(?: =\s+[\w:]+|\{\})?;", body, re.MULTILINE)
        assert [field.split(":")[0] for field in layout.split()] == members, name


def test_a_kernels_tunnel_shows_its_header_and_packet():
    header = "86 00 03 2e  00000005 00000007 0102030405060708 0009 000f"
    inner = "4500001c 00000000 40110000 cb007102 c6336401  0fa0 0050 0008 0000"
    packet, empty = dissect([bytes.fromhex(header + inner), bytes.fromhex(header)])
    fields = r"flowfabric\.header\.(site|dscp|from|hold|round|port)"
    assert shown(packet, fields) == shown(empty, fields) == ["3", "46", "5", "7", "9", "15"]
    assert shown(packet, r"udp\.srcport") == ["7000", "4000"]
    assert not shown(empty, r"flowfabric\.malformed")


def test_a_kernels_echo_shows_its_host(samples: list[dict]) -> None:
    start = bytes([0xC0 | bytes.fromhex(samples[0]["hex"])[0], 0, 2, 48, 0, 0, 0, 9]) + bytes(8)
    for packet in dissect([start + bytes([0, 1, 0, 0]), start + bytes([0, 0, 0, 1])]):
        assert shown(packet, r"flowfabric\.header\.(site|to)") == ["2", "9"]
        assert not shown(packet, r"flowfabric\.malformed")


def test_a_hosts_probe_shows_its_sender(samples: list[dict]) -> None:
    marker = 0x40 | bytes.fromhex(samples[0]["hex"])[0]
    (packet,) = dissect([bytes([marker]) + bytes.fromhex("00 03 00  00000005 0102030405060708") + bytes(16)])
    assert shown(packet, r"flowfabric\.header\.(site|from)") == ["3", "5"]
    assert not shown(packet, r"flowfabric\.malformed")


def test_padding_is_not_read(samples):
    (packet,) = dissect([bytes.fromhex(samples[0]["hex"]) + bytes(40)])
    assert shown(packet, r"flowfabric\.message") == samples[0]["messages"]
    assert not shown(packet, r"flowfabric\.malformed")


def test_a_later_releases_message_is_skipped(samples: list[dict]) -> None:
    good = bytes.fromhex(samples[0]["hex"])
    longer = good[:30] + (len(good) + 4).to_bytes(2, "big") + good[32:-12] + b"\x7f\x02ab" + good[-12:]
    (packet,) = dissect([longer])
    assert shown(packet, r"flowfabric\.message") == [*samples[0]["messages"], "Unknown"]
    assert not shown(packet, r"flowfabric\.malformed")


def test_damage_is_marked(samples):
    good = bytes.fromhex(samples[0]["hex"])
    without_length = good[:30] + (len(good) + 1).to_bytes(2, "big") + good[32:-12] + b"\x7f" + good[-12:]
    for packet in dissect([b"\x01" + good[1:], good[:-1], good[:20], good[:1], without_length]):
        assert packet.find(".//field[@name='flowfabric.malformed']") is not None


def test_other_traffic_is_left_alone():
    for packet in dissect([b"x", b"\x02\x00" + b"\xff" * 80], port=45123):
        assert packet.find("proto[@name='flowfabric']") is None
