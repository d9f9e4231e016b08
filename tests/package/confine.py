"""Runs a unit's program with the user, capabilities, files and system calls that systemd would leave it.

usage: unshare --mount python3 confine.py UNIT PROGRAM
"""

import errno
import mmap
import os
import shutil
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import seccomp

# The unpacked package is in a folder that only root may enter.
INSTALLED = Path("/run/flowfabric-program")


def calls_in(names: list[str]) -> Iterator[str]:
    for name in names:
        if name.startswith("@"):
            lines = subprocess.check_output(
                ["systemd-analyze", "syscall-filter", name], text=True
            ).splitlines()
            yield from calls_in([line.strip() for line in lines[1:] if line.strip() and "#" not in line])
        else:
            yield name


def open_devices(unit: dict[str, str]) -> None:
    """udev lets every user open it. A container may have no udev, so this namespace gets its own node."""
    device, own = Path(unit["DeviceAllow"].split()[0]), Path("/run/flowfabric-device")
    os.mknod(own, device.stat().st_mode, device.stat().st_rdev)
    own.chmod(0o666)
    subprocess.check_call(["mount", "--bind", own, device])


def protect_files(unit: dict[str, str]) -> None:
    """Everything is read-only but the runtime directories."""
    for name in unit.get("RuntimeDirectory", "").split():
        folder = f"/run/{name}"
        subprocess.check_call(
            ["install", "-d", "-o", unit["User"], "-m", unit["RuntimeDirectoryMode"], folder]
        )
        subprocess.check_call(["mount", "--bind", folder, folder])
    subprocess.check_call(["mount", "--bind", "/proc/sys", "/proc/sys"])
    for place in ["/", "/etc", "/run", "/sys", "/proc/sys"]:
        subprocess.check_call(["mount", "-o", "remount,bind,ro", place])


def filter_calls(unit: dict[str, str]) -> None:
    allowed = seccomp.SyscallFilter(seccomp.KILL_PROCESS)
    for name in set(calls_in(unit["SystemCallFilter"].split())):
        if seccomp.resolve_syscall(seccomp.Arch.NATIVE, name) >= 0:
            allowed.add_rule(seccomp.ALLOW, name)
    denied = seccomp.SyscallFilter(seccomp.ALLOW)
    for family in socket.AddressFamily:
        if family.name not in unit["RestrictAddressFamilies"].split():
            denied.add_rule(seccomp.ERRNO(errno.EAFNOSUPPORT), "socket", seccomp.Arg(0, seccomp.EQ, family))
    for call, rights in [("mmap", mmap.PROT_WRITE | mmap.PROT_EXEC), ("mprotect", mmap.PROT_EXEC)]:
        denied.add_rule(seccomp.ERRNO(errno.EPERM), call, seccomp.Arg(2, seccomp.MASKED_EQ, rights, rights))
    denied.load()
    allowed.load()


def main(unit_file: Path, program: Path) -> None:
    unit = dict(line.split("=", 1) for line in unit_file.read_text().splitlines() if "=" in line)
    shutil.copy(program, INSTALLED)
    open_devices(unit)
    protect_files(unit)
    filter_calls(unit)
    granted = "".join(
        f",+{name.removeprefix('CAP_').lower()}" for name in unit["AmbientCapabilities"].split()
    )
    user = [f"--reuid={unit['User']}", f"--regid={unit['User']}", "--init-groups"]
    rights = [f"--{kind}=-all{granted}" for kind in ["bounding-set", "inh-caps", "ambient-caps"]]
    os.chdir("/")
    os.execvp("setpriv", ["setpriv", *user, *rights, str(INSTALLED), *unit["ExecStart"].split()[1:]])


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
