# The agent claimed a new port for a dead pod

**Found by** the tester of clients and connectors. A pod ended while the API server was down, and a private pod got its IP address. The agent ended the old claim, and at once claimed another public port for that address.

**Cause.** The API server's last word still listed the pod, and nothing remembered why its claim had ended.

**Fix.** A pod whose container was seen to go gets no claim until the API server names other containers or addresses for it.

**Cost.** A pod whose network device is replaced under running containers has no port until one of them restarts. An agent that restarts forgets which pods had gone, but it claims nothing before the API server answers.

**Tests.** `APodsContainer.*`.
