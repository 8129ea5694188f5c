package effect

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestExactlyTheDefinedEffectTypesHaveASubject(t *testing.T) {
	for number := int32(-1); number < 1000; number++ {
		_, isDefined := meridianv1.EffectType_name[number]
		if subject := GetSubject(meridianv1.EffectType(number)); (subject != SubjectUnknown) != (isDefined && number != 0) {
			t.Errorf("effect type %v has subject %d in the table subjects", meridianv1.EffectType(number), subject)
		}
	}
}
