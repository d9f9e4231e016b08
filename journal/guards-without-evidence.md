# Guards that let a command through without evidence

Found by a model-labelled review of 0.3.0.

**How it showed.** Without `--force`, three drains withdrew the last route, and `site retire` and `backend retire` reset the players of live hosts.

A model-labelled tester also retired a healthy host from a console whose key had missed a rotation, so that no node answered it.

**Cause.** "Is registered" was taken for "is announced": a crashed forwarder counted as a way in, and so did the other threads of a drained one.
"Gets no new connections" was taken for "has stopped", which is also true of a host that is drained or has the weight 0.

**Fix.** A forwarder's status lists the nodes that are suspect or dead. Retiring or removing a node needs the verdict of death. A drain needs another forwarder that says it is
announced, or that the others hear and have seated. Each thread reports its process's route.

**Cost.** With no forwarder's admin port in reach, these commands need `--force`. `retire` and `remove` wait a moment for the verdict before they refuse.

**Test.** The first four tests of `tests/control/test_guards.py`, which fail on 0.3.0, and `tests/control/safety_test.cc`.

## A site with no forwarder

A model-labelled tester drained a service's last backend while its site's forwarder was stopped. The guard took every backend of a dead site for closed already, though the others still sent it players.
It now goes by the host's own verdict. Test: `SafetyTest.TheLastBackendIsNotClosedThoughItsSiteHasNoForwarder`.
