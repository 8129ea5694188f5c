package bot

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/dovetailforge/meridian/client"
)

// instancesPerProxy is the number of instances on a game host.
const instancesPerProxy = 30

// startProxies starts the routers of the process's instances, which end with ctx.
func (p *process) startProxies(ctx context.Context) error {
	proxyCount := max(1, (len(p.hosts)+instancesPerProxy/2)/instancesPerProxy)
	encoded, err := json.Marshal(p.spec.InstanceCredentials)
	if err != nil {
		return err
	}
	for index := range proxyCount {
		command := exec.CommandContext(ctx, os.Args[0], "proxy", "--flush-interval", p.spec.ProxyFlushInterval.String())
		command.Stdin, command.Env = bytes.NewReader(encoded), append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
		output, err := command.StdoutPipe()
		if err != nil {
			return err
		}
		if err := command.Start(); err != nil {
			return err
		}
		p.proxies = append(p.proxies, command.Process)
		credentials := &client.Credentials{}
		if err := json.NewDecoder(output).Decode(credentials); err != nil {
			return err
		}
		credentials.Token = p.spec.InstanceCredentials.Token
		for hostIndex := index; hostIndex < len(p.hosts); hostIndex += proxyCount {
			p.hosts[hostIndex].proxyCredentials = credentials
		}
	}
	return nil
}

// measureProxyCPU returns the CPU time of the routers since their start.
func (p *process) measureProxyCPU() (total time.Duration) {
	const clockTick, userTimeIndex = 10 * time.Millisecond, 13
	for _, proxy := range p.proxies {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", proxy.Pid))
		if fields := bytes.Fields(content); len(fields) > userTimeIndex+1 {
			var userTicks, systemTicks time.Duration
			_, _ = fmt.Sscan(string(fields[userTimeIndex])+" "+string(fields[userTimeIndex+1]), &userTicks, &systemTicks)
			total += (userTicks + systemTicks) * clockTick
		}
	}
	return total
}

func (p *process) stopProxies() {
	for _, proxy := range p.proxies {
		_ = proxy.Kill()
		_, _ = proxy.Wait()
	}
}
