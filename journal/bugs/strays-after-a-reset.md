# A gate's own reset counted as a stray

Found by a model-labelled tester. When a gate resets a connection whose server hears nothing, it gives up the hold at once, while the ingress still has the route. The client's next packet then raised `stray`, which should stay 0.

The gate now remembers such a hold, as it did a UDP flow's that a closed port had ended. It costs nothing, since the list was there. That packet may still draw a second reset from its ingress, which counts it again as `gone`.

Test: `AbortedHolds.TheirClientsLastPacketsAreNoStrays`.
