package ledger

import (
	"cmp"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// lastReleasesFields lists the fields that the last release can read, as eachField names them. A release replaces
// it with its own.
const lastReleasesFields = "testdata/fields-of-the-last-release.txt"

// eachField sets each field within a value in turn, and visits it while no other is set. Its key is made of
// the numbers that the encoding uses, so that a field may be renamed.
func eachField(v reflect.Value, key, name string, within []reflect.Type, visit func(key, name string)) {
	defer v.SetZero()
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		eachField(v.Elem(), key, name, within, visit)
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		eachField(v.Index(0), key, name, within, visit)
	case reflect.Map:
		element := reflect.New(v.Type().Elem()).Elem()
		v.Set(reflect.MakeMap(v.Type()))
		eachField(element, key, name, within, func(key, name string) {
			v.SetMapIndex(reflect.Zero(v.Type().Key()), element)
			visit(key, name)
		})
	case reflect.Struct:
		visit(key, name)
		position := 0
		for i := 0; i < v.NumField() && !slices.Contains(within, v.Type()); i++ {
			field := v.Type().Field(i)
			number, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
			if field.IsExported() && number != "-" {
				position++
				eachField(v.Field(i), key+"/"+cmp.Or(number, fmt.Sprint(position)), name+"."+field.Name, append(within, v.Type()), visit)
			}
		}
	default:
		setNonZero(v)
		visit(key, name)
	}
}

func setNonZero(v reflect.Value) {
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString("a")
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}

// A node of the last release stops at a field that it does not know, however deep that lies.
func TestNoFieldThatTheLastReleaseLacksIsWrittenBeforeTheUpgradeEnds(t *testing.T) {
	listed, err := os.ReadFile(lastReleasesFields)
	require.NoError(t, err)
	known, seen := strings.Fields(string(listed)), 0
	var c Command
	eachField(reflect.ValueOf(&c).Elem(), "", "Command", nil, func(key, name string) {
		if key == "" || slices.Contains(known, key) {
			seen++
			return
		}
		assert.Equal(t, member.Newest, c.needs(), "%s is new, so Command.isNew must know it", name)
	})
	require.Greater(t, seen, len(known)/2)
}
