package archive

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// maxDocumentBytes is above the size of a listing of 1,000 keys of the greatest length.
const maxDocumentBytes = 16 << 20

// validatingTransport fails a request whose response minio-go would take for a final answer of the store, although it is none.
// minio-go reports any 404 as NoSuchKey or NoSuchBucket, and any XML or HTML page with status 200 as an empty listing, so the page of a
// proxy would prove that objects are missing. A failed request is repeated, and then counts as an outage.
type validatingTransport struct{ http.RoundTripper }

// s3Document has the fields of a response's body that validateDocument needs.
type s3Document struct {
	XMLName xml.Name
	Code    string
}

// RoundTrip implements http.RoundTripper.
func (t validatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	isListing := response.StatusCode == http.StatusOK && request.URL.Query().Has("list-type")
	if !isListing && response.StatusCode != http.StatusNotFound && response.StatusCode != http.StatusConflict {
		return response, nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	if err = errors.Join(err, response.Body.Close()); err == nil {
		err = validateDocument(response.StatusCode, body)
	}
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// validateDocument takes the body of a listing or of an error.
func validateDocument(statusCode int, body []byte) error {
	var document s3Document
	isWellFormed := xml.Unmarshal(body, &document) == nil
	isError := isWellFormed && document.XMLName.Local == "Error" && document.Code != ""
	switch {
	case statusCode == http.StatusOK && (!isWellFormed || document.XMLName.Local != "ListBucketResult"):
		return errors.New("the response with status 200 is not an S3 listing, so it may be a proxy's page")
	case statusCode == http.StatusNotFound && !isError:
		return errors.New("the response with status 404 has no S3 error code, so it may be a proxy's page, or the URL is not that of a bucket")
	case isError && document.Code == "ConditionalRequestConflict":
		return fmt.Errorf("the store answered %s: another request was changing the object", document.Code)
	}
	return nil
}
