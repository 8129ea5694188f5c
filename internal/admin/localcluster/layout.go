package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dovetailforge/meridian/internal/base/durable"
)

const layoutFileName = "layout.json"

// layout is the part of a cluster's configuration that is kept across restarts.
type layout struct {
	Nodes []nodeLayout `json:"nodes"`
}

type nodeLayout struct {
	Name           string `json:"name"`
	Machine        string `json:"machine"`
	Rack           string `json:"rack"`
	ClientAddress  string `json:"client_address"`
	PeerAddress    string `json:"peer_address"`
	ProfileAddress string `json:"profile_address"`
	ProxyAddress   string `json:"proxy_address"`
}

// readLayout returns the layout stored in directory, or an empty one.
func readLayout(directory string) (layout, error) {
	var stored layout
	path := filepath.Join(directory, layoutFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil {
		return stored, fmt.Errorf("read %s: %w", path, err)
	}
	return stored, nil
}

func (l *layout) write(directory string) error {
	data, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, layoutFileName), data)
}

func (n *nodeLayout) listAddresses() []*string {
	return []*string{&n.ClientAddress, &n.PeerAddress, &n.ProfileAddress, &n.ProxyAddress}
}

// addNode appends a node with free ports. A machine has the name of its first node.
func (l *layout) addNode(machineIndex int, rack string) (err error) {
	node := nodeLayout{Name: fmt.Sprintf("node%d", len(l.Nodes)+1), Machine: fmt.Sprintf("node%d", machineIndex+1), Rack: rack}
	for _, address := range node.listAddresses() {
		if *address, err = ReserveFreeAddress(); err != nil {
			return err
		}
	}
	l.Nodes = append(l.Nodes, node)
	return nil
}

// reserveAddresses reserves the ports of a stored layout, unless they are reserved already.
func (l *layout) reserveAddresses() {
	for _, node := range l.Nodes {
		for _, address := range node.listAddresses() {
			tryReserveAddress(*address)
		}
	}
}
