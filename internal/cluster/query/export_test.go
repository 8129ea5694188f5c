package query

// LimitScan returns the shardRequest in payload with a limit of limitBytes, if it reads a range of the history.
func LimitScan(payload []byte, limitBytes int) []byte {
	request, err := decodeShardRequest(payload)
	if err != nil || request.operation != operationScan && request.operation != operationTallyHistory && request.operation != operationTallySupply {
		return payload
	}
	request.limit = limitBytes
	return request.encode()
}

// OmitShardIdentity returns the shardReply in payload as release 57a4dd7e encodes it for a tally or a clock.
func OmitShardIdentity(payload []byte) []byte {
	reply, err := decodeShardReply(payload)
	if err != nil {
		return payload
	}
	reply.next = nil
	return reply.encode()
}
