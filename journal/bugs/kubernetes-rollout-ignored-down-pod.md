# A Kubernetes rollout could stop a pod while another was down

A reviewer (a model) found by reading that with `podManagementPolicy: Parallel` the controller waits only for higher ordinals, and ignores disruption budgets. Shards could lose their majority.

**Fix.** The StatefulSet has `OnDelete`, and the manual replaces each pod after `meridian status --wait`. `OrderedReady` was rejected, because no node of a new or stopped cluster is ready before the others run.
`maxUnavailable` needs a feature gate that is off by default.

**Cost.** A change of the image no longer rolls out by itself.

**Test.** None. Neither the fault nor the new steps were run on Kubernetes.
