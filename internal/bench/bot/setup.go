package bot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

const (
	// maxConnectCount bounds the hosts that connect or close at once.
	maxConnectCount = 512
	// setupTimeout is the least timeout of connections, sessions and the calls before the run, which all
	// come at once. The workload's own timeout may be far shorter.
	setupTimeout = time.Minute
)

// newProcess builds the hosts of spec and queues their arrivals.
func newProcess(spec Spec) *process {
	p := &process{
		spec: spec, world: workload.NewPartialWorld(spec.Workload, spec.Layout), clockOrigin: time.Now(),
		isPoisson: spec.Workload.Arrivals == workload.PoissonArrivals,
		random:    rand.New(rand.NewPCG(spec.Seed, 0)), builder: newRequestBuilder(),
		actionResponse: &meridianv1.Response{Action: &meridianv1.ActionResult{Order: &meridianv1.OrderResult{}}},
		onlineAccounts: map[uint64]struct{}{}, errorCounts: map[errorKey]int64{},
	}
	if spec.Replacement != nil {
		p.startTime = spec.Replacement.StartTime.UnixNano()
	}
	for _, name := range workload.SortKeys(p.world.Streams) {
		p.allStreams = append(p.allStreams, newStream(p.world, p.world.Streams[name]))
	}
	var weights []float64
	for _, index := range slices.Sorted(maps.Keys(spec.Layout.Locations)) {
		instance := p.newInstance(index)
		p.hosts = append(p.hosts, instance)
		if instance.seatCount > 0 {
			p.instances, weights = append(p.instances, instance), append(weights, p.world.Locations[index].Weight)
		}
	}
	p.instanceSampler = workload.NewWeightedSampler(weights)
	for _, service := range spec.ServiceClients {
		p.hosts = append(p.hosts, p.newServiceClient(service))
	}
	return p
}

func newStream(world *workload.World, source *workload.Stream) *stream {
	key := world.HotKeys[source.HotKey]
	created := &stream{Stream: source, actions: workload.NewMixSampler(source.Mix), hotCommodity: key.Commodity}
	if source.ReadsPerAction > 0 {
		created.reads = workload.NewMixSampler(source.ReadMix)
	}
	if key.Corporation != 0 {
		created.hotAccount = workload.CorporationAccount(key.Corporation)
	}
	if source.Actors != "" {
		created.firstMember, created.memberCount = world.FindFirstMember(source.Actors), world.ActorGroups[source.Actors].Count
	}
	return created
}

func (p *process) newInstance(locationIndex int) *host {
	location := &p.world.Locations[locationIndex]
	h := &host{
		process: p, interval: p.world.World.Tick.Round(wheelResolution), locationIndex: locationIndex,
		location: player{account: location.Account}, seatCount: len(location.SeatWeights),
	}
	if h.seatCount > 0 {
		h.players.seats = workload.NewWeightedSampler(location.SeatWeights)
		h.addStreams("", &h.players, location.Weight)
		h.addStartupArrival(&h.location, nil).wreckIndexes = map[uint64]int{}
		if p.world.Actions.Preconditions {
			h.claimHolders = make([]uint32, p.world.Actions.Claim.KeysPerLocation)
		}
		accounts := location.ListInitialPlayers()
		if p.spec.Replacement != nil {
			accounts = p.spec.Replacement.Players[locationIndex]
		}
		for _, account := range accounts {
			h.addStartupArrival(h.addPlayer(account), &h.players).orderCount = p.world.Actions.PlaceOrder.InitialCount
		}
	}
	for _, name := range workload.SortKeys(p.world.ActorGroups) {
		if group := p.world.ActorGroups[name]; group.ServiceClients == 0 {
			members, accounts := &roster{}, p.listMembers(name, locationIndex, len(p.world.Locations))
			h.addStreams(name, members, float64(len(accounts))/float64(group.Count))
			for _, account := range accounts {
				added := h.addStartupArrival(&player{account: account}, members)
				if group.InitialBid != "" {
					added.orderCount, added.bidCommodity = 1, p.world.HotKeys[group.InitialBid].Commodity
				}
			}
		}
	}
	return h
}

func (p *process) newServiceClient(service ServiceClient) *host {
	group := p.world.ActorGroups[service.Group]
	h := &host{process: p, interval: group.Tick.Round(wheelResolution), locationIndex: service.Index}
	members := &roster{}
	for _, account := range p.listMembers(service.Group, service.Index, group.ServiceClients) {
		members.add(&player{account: account, funds: p.world.World.Balance.Min})
	}
	h.addStreams(service.Group, members, float64(len(members.players))/float64(group.Count))
	return h
}

// listMembers returns the accounts of an actor group that belong to one of hostCount hosts.
func (p *process) listMembers(group string, hostIndex, hostCount int) (accounts []uint64) {
	firstMember := p.world.FindFirstMember(group)
	for index := hostIndex; index < p.world.ActorGroups[group].Count; index += hostCount {
		accounts = append(accounts, firstMember+uint64(index))
	}
	return accounts
}

// EstimateRecordBytes returns about how much that many calls add to record files, and to sample files.
func EstimateRecordBytes(actionCount, readCount float64) (recordBytes, sampleBytes int) {
	const actionBytes, readBytes = 220, 300 // Measured on the peak workload.
	return int(actionCount*actionBytes + readCount*readBytes), int(actionCount+readCount) * SampleBytes
}

// reserveFiles takes the cost of growing the files out of the run.
func (p *process) reserveFiles() error {
	var actionCount, readCount float64
	for _, h := range p.hosts {
		for _, source := range h.streams {
			count, _ := p.world.CountActions(source.Stream)
			actionCount += count * source.share
			readCount += count * source.share * source.ReadsPerAction
		}
	}
	recordBytes, sampleBytes := EstimateRecordBytes(actionCount, readCount)
	if p.record == nil {
		return p.samples.Reserve(sampleBytes)
	}
	return errors.Join(p.record.Reserve(recordBytes), p.samples.Reserve(sampleBytes))
}

func (p *process) forEachHost(ctx context.Context, task func(*host, context.Context) error) error {
	var group errgroup.Group
	group.SetLimit(maxConnectCount)
	for _, h := range p.hosts {
		group.Go(func() error { return task(h, ctx) })
	}
	return group.Wait()
}

// connect opens the host's connection and, for an instance, its session.
func (h *host) connect(ctx context.Context) (err error) {
	isInstance := h.location.account != 0
	credentials := h.spec.ServiceCredentials
	if isInstance {
		credentials = h.spec.InstanceCredentials
	}
	if h.client, err = client.Dial(ctx, client.Options{
		Credentials: credentials, Protocol: h.spec.Protocol, ManualFlush: true, EventLoop: h.eventLoop, Recorder: h.recorder,
		RequestTimeout: max(setupTimeout, h.world.Retry.Timeout), MaxPendingCount: 2 * maxPendingCount,
		Retry: client.RetryPolicy{MinBackoff: h.world.Retry.MinBackoff, MaxBackoff: h.world.Retry.MaxBackoff},
	}); err != nil || !isInstance {
		return err
	}
	// The instance ignores a revocation and keeps sending, as one that has not noticed it would.
	options := client.SessionOptions{Location: h.location.account, OnRevoked: func(error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.status.LostSessionCount++
	}}
	if h.spec.Subscribes {
		options.OnNotification = func(n *meridianv1.Notification) { h.logNotification(workload.Notification, n.Timestamp) }
		options.OnGap = func(client.Gap) { h.logNotification(workload.NotificationGap, h.readClock()) }
	}
	if h.sdkSession, err = h.client.OpenSession(ctx, options); err != nil {
		return fmt.Errorf("open a session for location %d: %w", h.location.account, err)
	}
	h.session = h.sdkSession.ID()
	return nil
}

// logNotification only measures. The model of a bot needs no notification, so the load is the same with and without them.
func (h *host) logNotification(kind workload.Kind, timestamp int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.writeSample(&Sample{Kind: kind, IntendedTime: timestamp, Latency: time.Duration(h.readClock() - timestamp), Location: h.locationIndex})
}

func (h *host) closeSession(ctx context.Context) error {
	if h.sdkSession == nil {
		return nil
	}
	return h.sdkSession.Close(ctx)
}

func (p *process) closeClients() {
	for _, h := range p.hosts {
		if h.client != nil {
			h.client.Close()
		}
	}
}
