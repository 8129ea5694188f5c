package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const (
	// credentialProcessTimeout is above requestTimeout, so that a slow process serves at least the later requests.
	credentialProcessTimeout = 15 * time.Second
	// credentialPipeTimeout is how long a child of an ended process may keep its output open.
	credentialPipeTimeout = time.Second
)

// profileProvider is minio-go's provider for AWS's profiles, but runs a credential_process itself. minio-go runs it without a timeout
// while it holds the mutex of all requests, and accepts neither quotation marks nor a command without arguments.
type profileProvider struct {
	credentials.FileAWSCredentials
	ctx            context.Context
	processTimeout time.Duration
	// processExpiry is nil unless the last credentials are from a process.
	processExpiry *credentials.Expiry
}

// IsExpired implements credentials.Provider.
func (p *profileProvider) IsExpired() bool {
	if p.processExpiry != nil {
		return p.processExpiry.IsExpired()
	}
	return p.FileAWSCredentials.IsExpired()
}

// Retrieve implements credentials.Provider.
func (p *profileProvider) Retrieve() (credentials.Value, error) {
	return p.RetrieveWithCredContext(nil)
}

// RetrieveWithCredContext implements credentials.Provider.
func (p *profileProvider) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	// The request may have timed out while it waited for another one's process.
	if request != nil && request.Context != nil && request.Context.Err() != nil {
		return credentials.Value{}, request.Context.Err()
	}
	arguments := findCredentialProcess()
	if len(arguments) == 0 {
		p.processExpiry = nil
		return p.FileAWSCredentials.RetrieveWithCredContext(request)
	}
	ctx, cancel := context.WithTimeoutCause(p.ctx, p.processTimeout, fmt.Errorf("it has not ended after %v", p.processTimeout))
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...) //nolint:gosec // The operator's profile names it.
	command.WaitDelay = credentialPipeTimeout
	var keys struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &keys)
	}
	if err != nil {
		return credentials.Value{}, fmt.Errorf("credential_process %s: %w", arguments[0], cmp.Or(context.Cause(ctx), err))
	}
	p.processExpiry = new(credentials.Expiry)
	p.processExpiry.SetExpiration(keys.Expiration, credentials.DefaultExpiryWindow)
	return credentials.Value{
		AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken, Expiration: keys.Expiration,
		SignerType: credentials.SignatureV4,
	}, nil
}

// findCredentialProcess returns the command of the selected profile, or nil if that has none or prefers another source. minio-go
// reports a file that cannot be read.
func findCredentialProcess() (arguments []string) {
	profile, values := cmp.Or(os.Getenv("AWS_PROFILE"), "default"), map[string]string{}
	for _, source := range []struct{ variable, fileName, section string }{
		{"AWS_CONFIG_FILE", "config", "profile " + profile}, {"AWS_SHARED_CREDENTIALS_FILE", "credentials", profile},
	} {
		path := os.Getenv(source.variable)
		if homeDirectory, err := os.UserHomeDir(); path == "" && err == nil {
			path = filepath.Join(homeDirectory, ".aws", source.fileName)
		}
		file, err := ini.LoadSources(ini.LoadOptions{PreserveSurroundedQuote: true}, path)
		if err != nil {
			continue
		}
		if profile == "default" && !file.HasSection(source.section) {
			source.section = profile
		}
		for _, key := range file.Section(source.section).Keys() {
			values[key.Name()] = key.Value()
		}
	}
	if values["aws_access_key_id"] != "" || values["sso_role_name"] != "" {
		return nil
	}
	return splitCommand(values["credential_process"])
}

// argumentPattern matches an argument, in which double quotation marks protect white space.
var argumentPattern = regexp.MustCompile(`(?:"[^"]*"|\S)+`)

// splitCommand needs no shell, which a container's image may lack.
func splitCommand(command string) (arguments []string) {
	for _, argument := range argumentPattern.FindAllString(command, -1) {
		arguments = append(arguments, strings.ReplaceAll(argument, `"`, ""))
	}
	return arguments
}
