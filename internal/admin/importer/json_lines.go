package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strconv"
	"sync"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	json "github.com/go-json-experiment/json/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/wrapperspb"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/textfile"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	maxLineBytes = 1 << 30
	batchBytes   = 4 << 20
)

// jsonOptions ignores the letter case of keys, and refuses an unknown key and two keys for one field.
// encoding/json cannot do the last: it merges their values or keeps one.
var jsonOptions = jsonv2.JoinOptions(json.DefaultOptionsV1(), json.ReportErrorsWithLegacySemantics(false),
	jsontext.AllowDuplicateNames(false), jsonv2.RejectUnknownMembers(true))

// jsonAccount is one line of input. A json.Number is a number or a string that holds one, and is exact.
type jsonAccount struct {
	Account json.Number `json:"account"`
	Wallets []struct {
		Currency json.Number `json:"currency"`
		Balance  json.Number `json:"balance"`
	} `json:"wallets"`
	Items []jsonItem `json:"items"`
}

type jsonItem struct {
	Type       json.Number `json:"type"`
	Quantity   json.Number `json:"quantity"`
	Attributes []byte      `json:"attributes"`
	Contents   []jsonItem  `json:"contents"`
}

// parsedLine is one line that is not blank, and the result of parsing it.
type parsedLine struct {
	text    []byte
	account Account
	err     error
}

// jsonLinesReader parses a batch of lines at a time on all cores, and returns them in order.
type jsonLinesReader struct {
	scanner    *bufio.Scanner
	lineNumber int
	batch      []parsedLine
	// searchedBytes is the length of the incomplete line that scanLine has seen.
	searchedBytes int
	// accountLines maps each account so far to its line.
	accountLines map[uint64]int
}

// NewJSONLinesSource returns the accounts of input, which has the format of docs/import.md. The
// source checks everything that does not depend on the ledger's state.
func NewJSONLinesSource(input io.Reader) Source {
	reader := &jsonLinesReader{scanner: bufio.NewScanner(textfile.NewReader(input)), accountLines: map[uint64]int{}}
	reader.scanner.Buffer(make([]byte, batchBytes), maxLineBytes)
	reader.scanner.Split(reader.scanLine)
	return reader.readAccount
}

// scanLine is bufio.ScanLines, which alone would search a long line from its start after every read.
func (r *jsonLinesReader) scanLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if !atEOF && bytes.IndexByte(data[r.searchedBytes:], '\n') < 0 {
		r.searchedBytes = len(data)
		return 0, nil, nil
	}
	r.searchedBytes = 0
	return bufio.ScanLines(data, atEOF)
}

func (r *jsonLinesReader) readAccount() (Account, error) {
	if len(r.batch) == 0 {
		r.readBatch()
	}
	if len(r.batch) == 0 {
		if err := r.scanner.Err(); err != nil {
			return Account{}, fmt.Errorf("line %d: %w", r.lineNumber+1, err)
		}
		return Account{}, io.EOF
	}
	account, err := r.batch[0].account, r.batch[0].err
	r.batch = r.batch[1:]
	if earlierLine, isRepeated := r.accountLines[account.ID]; err == nil && isRepeated {
		err = fmt.Errorf("account %d is also on line %d, expected one line for each account", account.ID, earlierLine)
	}
	if err != nil {
		return Account{}, fmt.Errorf("line %d: %w", account.Line, err)
	}
	r.accountLines[account.ID] = account.Line
	return account, nil
}

func (r *jsonLinesReader) readBatch() {
	for byteCount := 0; byteCount < batchBytes && r.scanner.Scan(); {
		r.lineNumber++
		if text := bytes.TrimSpace(bytes.TrimPrefix(r.scanner.Bytes(), []byte("\ufeff"))); len(text) > 0 {
			r.batch = append(r.batch, parsedLine{text: bytes.Clone(text), account: Account{Line: r.lineNumber}})
			byteCount += len(text)
		}
	}
	var parsing sync.WaitGroup
	for lines := range slices.Chunk(r.batch, 1+len(r.batch)/runtime.GOMAXPROCS(0)) {
		parsing.Go(func() {
			for index := range lines {
				lines[index].err = parseAccount(lines[index].text, &lines[index].account)
			}
		})
	}
	parsing.Wait()
}

// Validate reads all of source without importing it, and adds its content to totals.
func Validate(source Source, totals *Totals) error {
	for {
		account, err := source()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		parts, err := splitContent(account.Content)
		if err != nil {
			return account.describeError(err)
		}
		if len(parts) > 0 {
			totals.addContent(account.Content)
		}
	}
}

func parseAccount(line []byte, account *Account) (err error) {
	if line[0] != '{' {
		return fmt.Errorf("the text begins with %.12q, expected one whole JSON object on each line", line)
	}
	var parsed jsonAccount
	if err := jsonv2.Unmarshal(line, &parsed, jsonOptions); err != nil {
		return explainJSONError(err)
	}
	if account.ID, err = parseInteger("account", parsed.Account, 1, math.MaxUint64); err != nil {
		return err
	}
	account.Content = &meridianv1.ImportAccount{Items: &meridianv1.ItemColumns{}}
	if account.Content.Wallets, err = parsed.parseWallets(); err != nil {
		return err
	}
	for index, item := range parsed.Items {
		if err := appendItem(account.Content.Items, item, 0, 1); err != nil {
			return fmt.Errorf("items[%d].%w", index, err)
		}
	}
	return nil
}

func explainJSONError(err error) error {
	if semantic, isSemantic := errors.AsType[*jsonv2.SemanticError](err); isSemantic {
		switch pointer := semantic.JSONPointer; {
		case errors.Is(err, jsonv2.ErrUnknownName):
			return fmt.Errorf("unknown field %q at %s", pointer.LastToken(), pointer)
		case errors.Is(err, strconv.ErrSyntax):
			return fmt.Errorf("the value at %s is %.64s, expected an integer", pointer, string(semantic.JSONValue))
		case semantic.Err != nil:
			return fmt.Errorf("the value at %s is invalid: %w", pointer, semantic.Err)
		default:
			return fmt.Errorf("the value at %s has the wrong type, %v", pointer, semantic.JSONKind)
		}
	}
	syntactic, isSyntactic := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the object does not end on this line, expected one whole JSON object on each line")
	case !isSyntactic:
		return err
	case errors.Is(err, jsontext.ErrDuplicateName):
		return fmt.Errorf("the key %q at %s is repeated, expected each key once in any letter case", syntactic.JSONPointer.LastToken(), syntactic.JSONPointer)
	}
	return fmt.Errorf("%w, at byte %d; expected one whole JSON object on each line", syntactic.Err, syntactic.ByteOffset+1)
}

// parseWallets omits wallets whose balance is 0, as the ledger does.
func (a *jsonAccount) parseWallets() (wallets []*meridianv1.Wallet, err error) {
	if len(a.Wallets) > command.MaxOperationCount {
		return nil, fmt.Errorf("wallets has %d elements, expected at most %d", len(a.Wallets), command.MaxOperationCount)
	}
	currencies := map[uint64]bool{}
	for index, wallet := range a.Wallets {
		var balance uint64
		currency, err := parseInteger("currency", wallet.Currency, 1, math.MaxUint32)
		if err == nil {
			balance, err = parseInteger("balance", wallet.Balance, 0, math.MaxInt64)
		}
		if err == nil && currencies[currency] {
			err = fmt.Errorf("currency is %d, which an earlier wallet has", currency)
		}
		if err != nil {
			return nil, fmt.Errorf("wallets[%d].%w", index, err)
		}
		currencies[currency] = true
		if balance > 0 {
			wallets = append(wallets, &meridianv1.Wallet{Currency: uint32(currency), Balance: int64(balance)})
		}
	}
	return wallets, nil
}

func appendItem(items *meridianv1.ItemColumns, item jsonItem, containerIndex uint32, depth int) error {
	itemType, err := parseInteger("type", item.Type, 1, math.MaxUint32)
	if err != nil {
		return err
	}
	quantity := uint64(1)
	if item.Quantity != "" {
		if quantity, err = parseInteger("quantity", item.Quantity, 1, math.MaxInt64); err != nil {
			return err
		}
	}
	if len(item.Attributes) > command.MaxAttributeBytes {
		return fmt.Errorf("attributes has %d bytes, expected at most %d", len(item.Attributes), command.MaxAttributeBytes)
	}
	if depth == command.MaxContainerDepth && len(item.Contents) > 0 {
		return fmt.Errorf("contents is at depth %d, expected at most %d", depth+1, command.MaxContainerDepth)
	}
	items.Types, items.Quantities = append(items.Types, uint32(itemType)), append(items.Quantities, int64(quantity))
	items.ContainerIndexes = append(items.ContainerIndexes, containerIndex)
	items.AttributeLengths = append(items.AttributeLengths, uint32(len(item.Attributes)))
	items.Attributes = append(items.Attributes, item.Attributes...)
	ownIndex := uint32(len(items.Types))
	for index, content := range item.Contents {
		if err := appendItem(items, content, ownIndex, depth+1); err != nil {
			return fmt.Errorf("contents[%d].%w", index, err)
		}
	}
	return nil
}

// parseInteger accepts what the HTTP API does: also a fraction or an exponent, if the exact value is an integer.
func parseInteger(field string, text json.Number, lowest, highest uint64) (uint64, error) {
	value, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		var parsed wrapperspb.UInt64Value
		err = protojson.Unmarshal([]byte(text), &parsed)
		value = parsed.Value
	}
	if err != nil || value < lowest || value > highest {
		if text == "" {
			text = "missing"
		}
		return 0, fmt.Errorf("%s is %s, expected an integer from %d to %d", field, text, lowest, highest)
	}
	return value, nil
}
