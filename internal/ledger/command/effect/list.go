// Package effect collects the effects of a transaction for its history record.
package effect

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// List is a reusable list of effects. Slices stored in an effect must stay valid until Reset.
type List struct {
	effects []*meridianv1.Effect
	count   int
}

// Add appends an effect of effectType on account, with all other fields zero, and returns it.
func (l *List) Add(effectType meridianv1.EffectType, account uint64) *meridianv1.Effect {
	if l.count == len(l.effects) {
		l.effects = append(l.effects, new(meridianv1.Effect))
	}
	added := l.effects[l.count]
	l.count++
	*added = meridianv1.Effect{}
	added.Type, added.Account = effectType, account
	return added
}

// Effects returns the effects added since Reset. They are valid until the next Reset.
func (l *List) Effects() []*meridianv1.Effect { return l.effects[:l.count] }

// GetCapacity returns the number of effects that the list keeps for reuse.
func (l *List) GetCapacity() int { return len(l.effects) }

// Reset empties the list.
func (l *List) Reset() { l.count = 0 }
