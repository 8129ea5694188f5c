package archive

import (
	"context"
	"os"
	"slices"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// selectCredentials returns the first source of credentials that AWS's environment variables name. All but the keys in the
// environment itself are renewed before they expire. Unlike AWS's SDKs, it uses no file or address that no variable selects.
func selectCredentials(ctx context.Context) *credentials.Credentials {
	switch {
	case isAnyVariableSet("AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY"):
		return credentials.NewEnvAWS()
	case isAnyVariableSet("AWS_WEB_IDENTITY_TOKEN_FILE"):
		return credentials.NewIAM(os.Getenv("AWS_ENDPOINT_URL_STS"))
	case isAnyVariableSet("AWS_PROFILE", "AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"):
		// Keys without an expiry are read again for each request.
		return credentials.New(&profileProvider{ctx: ctx, processTimeout: credentialProcessTimeout})
	case isAnyVariableSet("AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"):
		return credentials.NewIAM("")
	case isAnyVariableSet("AWS_EC2_METADATA_SERVICE_ENDPOINT"):
		return credentials.NewIAM(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"))
	}
	return credentials.NewStatic("", "", "", credentials.SignatureAnonymous)
}

func isAnyVariableSet(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return os.Getenv(name) != "" })
}
