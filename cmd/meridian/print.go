package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// printMessage writes message as JSON, or as indented text with one line for each field that is set.
func printMessage(command *cobra.Command, message proto.Message, asJSON bool) error {
	if asJSON {
		return printMessageJSON(command, message)
	}
	var text strings.Builder
	writeFields(&text, message.ProtoReflect(), "")
	_, err := fmt.Fprint(command.OutOrStdout(), text.String())
	return err
}

func writeFields(text *strings.Builder, message protoreflect.Message, indent string) {
	fields := message.Descriptor().Fields()
	for fieldIndex := range fields.Len() {
		switch field := fields.Get(fieldIndex); {
		case field.IsList():
			list := message.Get(field).List()
			for index := range list.Len() {
				writeField(text, field, list.Get(index), indent)
			}
		case message.Has(field):
			writeField(text, field, message.Get(field), indent)
		}
	}
}

func writeField(text *strings.Builder, field protoreflect.FieldDescriptor, value protoreflect.Value, indent string) {
	if field.Kind() != protoreflect.MessageKind {
		fmt.Fprintf(text, "%s%s: %s\n", indent, field.Name(), formatScalar(field, value))
		return
	}
	fmt.Fprintf(text, "%s%s:\n", indent, field.Name())
	writeFields(text, value.Message(), indent+"  ")
}

// formatScalar gives a request ID in the form that `inspect request` takes, and a timestamp with its date.
// It quotes and escapes strings and bytes, which come from users.
func formatScalar(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch field.Kind() {
	case protoreflect.BytesKind:
		if id, err := uuid.FromBytes(value.Bytes()); err == nil && field.Name() == "request_id" {
			return id.String()
		}
		return strconv.Quote(string(value.Bytes()))
	case protoreflect.StringKind:
		return strconv.Quote(value.String())
	case protoreflect.EnumKind:
		if constant := field.Enum().Values().ByNumber(value.Enum()); constant != nil {
			return string(constant.Name())
		}
	case protoreflect.Int64Kind:
		if field.Name() == "timestamp" {
			return fmt.Sprintf("%d (%s)", value.Int(), time.Unix(0, value.Int()).UTC().Format(time.RFC3339))
		}
	}
	return value.String()
}
