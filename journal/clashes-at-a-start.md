# Two setups that could not work, and a default that shut players out

**A service could have its agent's port,** as in the manual's own example. A wildcard server then cannot bind it, and a container's published port takes the fabric's datagrams.
`config check` now refuses that. Refusing it in the parser would be simpler, but such a file works while no server uses the port, and an agent that refused it in an upgrade would lose its players.
We first let only an agent with its table start. A model-labelled review pointed out that a host set up by the old manual would then not return from a reboot, so every agent logs the clash and starts.
We had overlooked the service with every port, which the lab itself has. It leaves the agent no port to move to, and says nothing of where its servers listen, so it only draws a warning.

**An agent on a forwarder's machine ended the forwarder,** since it makes the anycast addresses local. It now looks first for the forwarder's own route: one address, to a TUN device with no address.
The forwarder's blackhole route would be a plainer sign, but it outlives the forwarder, and would bar a machine that has changed its role. A forwarder that finds the address local names the cause.

**`init` writes `udp_timeout_ms = 60000`.** Without it, a client with a fixed port that keeps trying after its host's death is refused for ever. The games that we measured give up after 7 to 30 s, so 60 s leaves a margin of two.
A file without the key behaves as before, with a warning: the value is the operator's word about the clients, and a wrong one lets an old session reach another server.
