# Two sites that differed on the hosts gave an address two

**Found by** the model-labelled review of known bugs, and left open by [an earlier entry](../shared-choices.md), because an arbiter for every address cost too much.

**Cause.** With placement anywhere, each site chooses by the address's hash among the hosts that it knows. One that had yet to read of a change chose otherwise.

**Fix.** A site that is behind cannot know it, but the others can, from its reports. So a home that has read of a change of hosts first shows its choice to the homes of the live sites that have not. It takes their choice if they have made one, and they take its own if not.

**Cost.** A new address waits one round trip more, only from a change of hosts until every live site has reported it.

**What is left.** Sites may also differ, for one trip, on whether a host is alive. And with nearest placement, one may not hear the arbiter. Only a vote on each address would cover those, at the cost that the earlier entry measured.

**Tests.** `ChangingHosts.*`, and `KnownIssueAffinity.*` for what is left.
