"""What an expected failure raises for a player's needless end, so that no other error passes for it."""

import contextlib
from collections.abc import Iterator


class EndedError(Exception):
    """A player that could have been served was refused or reset."""


@contextlib.contextmanager
def nobody_ended() -> Iterator[None]:
    try:
        yield
    except (ConnectionRefusedError, ConnectionResetError) as error:
        raise EndedError from error


class PassedError(Exception):
    """A packet has reached a server that it should not have."""
