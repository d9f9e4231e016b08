"""The programs at a device's hooks, and kernels that allow an agent less."""

import concurrent.futures
import contextlib
import ctypes
import errno
import os
import re
import socket
import struct
from collections.abc import Iterator

import pytest
from harness import Lab, wait_until

BPF_CALL = {"x86_64": 321, "aarch64": 280}[os.uname().machine]
BPF_PROG_LOAD, BPF_PROG_QUERY, BPF_LINK_CREATE = 5, 16, 28
BPF_PROG_TYPE_SCHED_CLS, BPF_F_BEFORE = 3, 8
TCX = {"ingress": 46, "egress": 47}
RETURN_TCX_PASS = struct.pack("<B7xB7x", 0xB7, 0x95)


def bpf(command: int, attributes: bytes) -> int:
    room = ctypes.create_string_buffer(attributes, 160)
    made: int = ctypes.CDLL(None).syscall(BPF_CALL, command, room, len(room))
    return made


def read_tcx(device: str, hook: str) -> list[int] | None:
    ids = (ctypes.c_uint32 * 64)()
    query = struct.pack("<II8xQI", socket.if_nametoindex(device), TCX[hook], ctypes.addressof(ids), len(ids))
    return [one for one in ids if one] if bpf(BPF_PROG_QUERY, query) == 0 else None


needs_tcx = pytest.mark.skipif(read_tcx("lo", "egress") is None, reason="tcx needs Linux 6.6")


def programs_at(lab: Lab, place: str, device: str, hook: str = "egress") -> list[int]:
    """Their ids, in the order in which they run."""
    filters = lab.run(place, "tc", "filter", "show", "dev", device, hook)
    first: list[int] = lab.inside(place, lambda: read_tcx(device, hook)) or []
    return first + [int(one) for one in re.findall(r" id (\d+)", filters)]


def wait_for_agent_at(lab: Lab, place: str, device: str) -> None:
    wait_until(lambda: all(programs_at(lab, place, device, hook) for hook in TCX), "the agent's programs")


def add_passing_hook(device: str, hook: str, flags: int) -> int:
    code, licence = ctypes.create_string_buffer(RETURN_TCX_PASS), ctypes.create_string_buffer(b"MIT")
    places = ctypes.addressof(code), ctypes.addressof(licence)
    program = bpf(BPF_PROG_LOAD, struct.pack("<IIQQ", BPF_PROG_TYPE_SCHED_CLS, 2, *places))
    link = bpf(BPF_LINK_CREATE, struct.pack("<4I", program, socket.if_nametoindex(device), TCX[hook], flags))
    os.close(program)
    assert link >= 0
    return link


@contextlib.contextmanager
def passing_hooks(lab: Lab, place: str, device: str, flags: int = 0) -> Iterator[None]:
    """Another program's, which end the search for every packet."""
    links = lab.inside(place, lambda: [add_passing_hook(device, hook, flags) for hook in TCX])
    try:
        yield
    finally:
        for link in links:
            os.close(link)


def hide_tcx() -> None:
    """This thread and its children get the answer that Linux 6.1 gives."""
    load, jump_if, give = 0x20, 0x15, 0x06
    steps = [(load, 0, 0, 0), (jump_if, 0, 3, BPF_CALL), (load, 0, 0, 16), (jump_if, 0, 1, BPF_PROG_QUERY)]
    steps += [(give, 0, 0, 0x50000 | errno.EINVAL), (give, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("<HBBI", *step) for step in steps))
    set_seccomp, by_filter = 22, ctypes.c_ulong(2)
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    assert ctypes.CDLL(None).prctl(set_seccomp, by_filter, program) == 0


@contextlib.contextmanager
def without_tcx(lab: contextlib.AbstractContextManager[Lab]) -> Iterator[Lab]:
    """The lab's nodes find no tcx in the kernel."""
    thread = concurrent.futures.ThreadPoolExecutor(1, initializer=hide_tcx)
    with thread, contextlib.ExitStack() as stack:
        yield thread.submit(lambda: stack.enter_context(lab)).result()
