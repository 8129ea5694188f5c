package localcluster

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// getSite returns the site of rack, or "" if the cluster has no sites. It takes the sites in turn for the racks of a new cluster, and
// the first for any other rack.
func (o *Options) getSite(rack string) string {
	if len(o.Sites) == 0 {
		return ""
	}
	for index := range o.RackCount {
		if rack == formatRackName(index) {
			return o.Sites[index%len(o.Sites)]
		}
	}
	return o.Sites[0]
}

func formatRackName(index int) string { return fmt.Sprintf("rack%d", index+1) }

// getDelay returns the one-way delay between two sites.
func (o *Options) getDelay(first, second string) time.Duration {
	if o.GetSiteRoundTrip == nil {
		return o.RoundTrip / 2
	}
	return (o.RoundTrip + o.GetSiteRoundTrip(first, second)) / 2
}

// getClientDelay returns the one-way delay between the clients, which are in the first site, and a node in site.
func (o *Options) getClientDelay(site string) time.Duration { return o.getDelay(o.getSite(""), site) }

// findSite returns the site of the node whose peer proxy has proxyAddress, or "".
func (c *Cluster) findSite(proxyAddress string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.layout.Nodes, func(node nodeLayout) bool { return node.ProxyAddress == proxyAddress }); index >= 0 {
		return c.options.getSite(c.layout.Nodes[index].Rack)
	}
	return ""
}

// RunCommand runs a subcommand of the nodes' executable against the cluster, as its operator. An error includes the output.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) error {
	output, err := exec.CommandContext(ctx, c.getBinary(), slices.Concat(arguments, []string{"--cluster-dir", c.options.Directory})...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("meridian %s: %w: %s", strings.Join(arguments, " "), err, strings.TrimSpace(string(output)))
	}
	return nil
}

// orderLeaderSites makes the sites of a new cluster lead in the order of Options.Sites, and waits until the first does.
func (c *Cluster) orderLeaderSites(ctx context.Context) error {
	if err := c.RunCommand(ctx, append([]string{"placement", "leader-sites"}, c.options.Sites...)...); err != nil {
		return err
	}
	return c.RunCommand(ctx, "status", "--wait", startTimeout.String())
}
