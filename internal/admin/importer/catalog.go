package importer

import (
	"context"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/catalog"
)

// fetchRules returns the latest published catalog, or nil if there is none.
func fetchRules(ctx context.Context, ledger *client.Client) (*catalog.Rules, error) {
	status, err := ledger.GetCatalog(ctx)
	// A cluster whose version has no catalogs refuses the request as invalid.
	if client.GetCode(err) == meridianv1.Code_CODE_INVALID_ARGUMENT || err == nil && status.GetCatalog() == nil {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	encoded, err := status.Catalog.MarshalVT()
	if err != nil {
		return nil, err
	}
	return catalog.Decode(encoded)
}

// checkItems fails if a ledger that enforces rules would reject the import of items.
func checkItems(rules *catalog.Rules, items *meridianv1.ItemColumns) error {
	newError := func(itemType uint32, cause string) error {
		return fmt.Errorf("item type %d %s in version %d of the catalog", itemType, cause, rules.Version())
	}
	for index, itemType := range items.Types {
		switch rule, containerIndex := rules.FindItemRule(itemType), items.ContainerIndexes[index]; {
		case !rule.IsDefined:
			return newError(itemType, "is not defined")
		case items.Quantities[index] > rule.MaxStack:
			return newError(itemType, fmt.Sprintf("would have a stack of %d, above max_stack %d", items.Quantities[index], rule.MaxStack))
		case containerIndex != 0 && !rules.FindItemRule(items.Types[containerIndex-1]).IsContainer:
			return newError(items.Types[containerIndex-1], "is not a container")
		}
	}
	return nil
}

// checkCatalog precedes the first of several parts, whose commit fixes the content of the others. The ledger checks that part itself.
func (a *accountImport) checkCatalog() error {
	rules, err := a.getRules()
	for index := 1; index < len(a.parts) && rules != nil && err == nil; index++ {
		err = checkItems(rules, a.parts[index].Items)
	}
	return err
}

func isCatalogRejection(code meridianv1.Code) bool {
	return code == meridianv1.Code_CODE_UNDEFINED_TYPE || code == meridianv1.Code_CODE_STACK_LIMIT_EXCEEDED || code == meridianv1.Code_CODE_NOT_A_CONTAINER
}
