package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// GetRoundTrip returns the round trip between two sites, in either order, or 0.
func (c *Cluster) GetRoundTrip(first, second string) time.Duration {
	return cmp.Or(c.RoundTrips[first+"/"+second], c.RoundTrips[second+"/"+first])
}

// SetRoundTrip applies a setting such as "near/far=70ms", and adds the sites that it names first.
func (c *Cluster) SetRoundTrip(setting string) error {
	pair, durationText, _ := strings.Cut(setting, "=")
	first, second, _ := strings.Cut(pair, "/")
	roundTrip, err := time.ParseDuration(durationText)
	if err != nil || first == "" || second == "" {
		return fmt.Errorf("site round trip %q: expected SITE/SITE=DURATION, such as near/far=70ms", setting)
	}
	for _, site := range []string{first, second} {
		if !slices.Contains(c.Sites, site) {
			c.Sites = append(c.Sites, site)
		}
	}
	if c.RoundTrips == nil {
		c.RoundTrips = map[string]time.Duration{}
	}
	delete(c.RoundTrips, second+"/"+first)
	c.RoundTrips[pair] = roundTrip
	return nil
}

func (v *validator) checkSites(cluster *Cluster) {
	checkRange(v, "the number of cluster.sites", len(cluster.Sites), 0, cluster.Nodes)
	for _, pair := range SortKeys(cluster.RoundTrips) {
		first, second, _ := strings.Cut(pair, "/")
		v.check(slices.Contains(cluster.Sites, first) && slices.Contains(cluster.Sites, second),
			"cluster.round_trips has the key %q, expected two of cluster.sites with a slash between them", pair)
		checkRange(v, "cluster.round_trips."+pair, cluster.RoundTrips[pair], 0, time.Second)
		v.check(cluster.GetRoundTrip(first, second) == cluster.GetRoundTrip(second, first), "cluster.round_trips has two values for %s", pair)
	}
}
