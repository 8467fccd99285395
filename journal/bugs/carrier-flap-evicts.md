# A loss of carrier for 0.2 s evicted a live node

- **Found by** a model's stress test. The rigs had only ever dropped packets.
- **Cause, fix and figures** are in [Riding out a loss of carrier](../loss-of-carrier.md).
- **Tests.** `test_carrier.py`, `CarrierLoss.*`, `scenarios/hard/carrier-flaps.toml`, and a fault in each rig.
- **Left.** Other programs' packets to the gateway, or to every peer.
