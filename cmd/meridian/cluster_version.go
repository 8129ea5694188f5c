package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

// requireVersion6 returns an error that names fields, unless that is "", below cluster version 6. A node of an earlier release
// may then get the request, and it answers a read as if the fields that it does not know were unset.
func requireVersion6(command *cobra.Command, flags *connectionFlags, fields string) error {
	if fields == "" {
		return nil
	}
	status, err := fetchStatusWithRetries(command, flags)
	if active := clusterversion.Version(status.GetActiveVersion()); err == nil && active < clusterversion.Version6 {
		return errors.New(gateway.DescribeMissingVersion6(fields, active))
	}
	return err
}
