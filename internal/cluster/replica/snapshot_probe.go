package replica

// probeBytes is the length of the chunk that a chunkProbe requests.
const probeBytes = 1

// chunkProbe distinguishes lost chunks from those that are in transit on a slow link. The source answers in order, so a chunk
// that was requested before the probe, and is missing at its reply, is lost. Reordering only causes a duplicate.
type chunkProbe struct {
	// offset identifies the probe among the late replies to earlier ones.
	offset int64
	// requestedOffset is that of the download when the probe was first sent, or 0 if none is outstanding.
	requestedOffset int64
}

// probeForLostChunks is called for each offer. It starts a probe after 2, 4, 8, 16, 32, 48, ... idle offers, and repeats an
// outstanding one.
func (d *download) probeForLostChunks() {
	d.idleOfferCount++
	if count := d.idleOfferCount; d.probe.requestedOffset == 0 {
		if count < 2 || count&(count-1) != 0 && count%16 != 0 {
			return
		}
		d.probe.requestedOffset = d.requestedOffset
	}
	chunk{transferID: d.transferID, offset: d.probe.offset, length: probeBytes}.send(d.host.options.Network, d.source)
}

// handleProbeReply requests the lost chunks again if reply answers the outstanding probe.
func (d *download) handleProbeReply(reply chunk) {
	if reply.length != probeBytes || reply.offset != d.probe.offset {
		return
	}
	for offset := d.offset; offset < d.probe.requestedOffset; offset += d.getChunkBytes(offset) {
		if d.chunks[offset] == nil {
			d.requestChunk(offset)
		}
	}
	// The stream's last byte is excluded, because it can be a whole chunk.
	d.probe = chunkProbe{offset: (d.probe.offset + 1) % max(1, d.manifest.getStreamBytes()-probeBytes)}
}
