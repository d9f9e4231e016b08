# Floods in pulses, and floods that pass the challenge

The model-labelled review of known bugs listed both from [reasoning](../shedding-floods.md). Neither had been run.

**What happens.** Both do get past their first obstacle. A pulse of under 16,384 packets is not shed, and an address whose owner answers the challenge counts as proven.
But their flows stay unconfirmed, and so get only the unconfirmed flows' shares of the tables. With tables of 10,000, every player from a known network got in at the first try: during and after five pulses of 16,000 SYNs or datagrams, and during 50,000 repeated SYNs whose challenges were all answered.

**Fix.** None was needed for the tables. These runs have no real clock, so they do not show for how long a pulse delays other packets.

**Tests.** `AFloodInPulses.*` and `AFloodWhoseAddressesAnswerTheChallenge.*`.
