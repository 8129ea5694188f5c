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
