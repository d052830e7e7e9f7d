use super::*;
use crate::types::zset::Member;

/// Checks a subtree's widths, first members and summaries. Returns its depth.
fn check(node: &Node<Member>, is_root: bool) -> usize {
    assert_eq!(node.summary, node.items.summary());
    assert!(!node.items.is_overfull() && (is_root || !node.items.is_narrow()));
    assert_eq!((node.first.key(), node.first.expires_at), (node.items.first().key(), node.items.first().expires_at));
    let Items::Branch(branch) = &node.items else { return 1 };
    assert!(branch.children.iter().zip(branch.prefixes).all(|(child, prefix)| child.first.prefix() == prefix));
    let depths: Vec<_> = branch.children.iter().map(|child| check(child, false)).collect();
    assert!(depths.iter().all(|&depth| depth == depths[0]));
    depths[0] + 1
}

#[test]
fn the_tree_and_its_old_clones_match_a_sorted_list() {
    let (mut tree, mut list, mut random) = (Tree::EMPTY, Vec::<Member>::new(), fastrand::Rng::with_seed(1));
    let (mut clones, mut deepest) = (Vec::new(), 0);
    for step in 0..40_000_u32 {
        let [added, moved] = [(); 2].map(|()| {
            let expires_at = (random.u8(..50) > 0).then(|| random.u64(..100_000));
            Member::new(&random.u64(..).to_le_bytes(), random.i32(-500..500).into(), expires_at)
        });
        let add = |list: &mut Vec<Member>, new: &Member| {
            list.insert(list.partition_point(|it| (it.score, it.name()) < (new.score, new.name())), new.clone());
        };
        if list.is_empty() || random.u8(..10) < if step < 18_000 { 7 } else { 3 } {
            assert!(tree.remove(added.key()).is_none());
            add(&mut list, &added);
            assert!(tree.insert(added).is_none());
        } else {
            let old = list.remove(if step % 3 == 0 { 0 } else { random.usize(..list.len()) });
            assert_eq!(tree.remove(old.key()).unwrap().key(), old.key());
        }
        if !list.is_empty() {
            let old = list.remove(random.usize(..list.len()));
            let score = [moved.score, old.score, old.score + moved.score.signum(), 0.0][random.usize(..4)];
            let new = Member::new(old.name(), score, Some(moved.expires_at));
            add(&mut list, &new);
            match score == old.score && random.bool() {
                true => assert_eq!(tree.insert(new).unwrap().expires_at, old.expires_at),
                false => tree.replace(old.key(), new),
            }
        }
        if step % 97 == 0 {
            clones.push((tree.clone(), list.clone()));
        }
    }
    for (tree, list) in clones {
        deepest = deepest.max(tree.root.as_ref().map_or(0, |root| check(root, true)));
        assert!(tree.at(0..tree.len()).map(Member::name).eq(list.iter().map(Member::name)));
        assert_eq!(tree.partition_point(|it| it.score < 7.0), list.partition_point(|it| it.score < 7.0));
        assert!(list.iter().enumerate().step_by(7).all(|(rank, it)| tree.rank(it.key()) == rank));
        assert_eq!(tree.expired(900, usize::MAX).len(), list.iter().filter(|it| it.is_expired(900)).count());
    }
    assert_eq!(deepest, 3);
}

#[test]
fn appended_leaves_keep_the_rules_and_come_back_in_order() {
    let member = |number: usize| Member::new(&number.to_be_bytes(), (number / 3) as f64, Some(number as u64 % 1000));
    let mut tree = Tree::EMPTY;
    for number in 0..=MAX_MEMBERS {
        assert!(!tree.may_append(&[member(number)]));
        tree.insert(member(number));
    }
    let before = tree.clone();
    while tree.len() < 130_000 {
        let leaf = Vec::from_iter((tree.len()..).take(NEW_LEAF).map(member));
        assert!(tree.may_append(&leaf));
        tree.append(leaf);
    }
    let len = tree.len();
    assert!(!tree.may_append(&[member(len - 1)]) && !tree.may_append(&[member(len + 1), member(len)]));
    assert_eq!([&before, &tree].map(|it| check(it.root.as_ref().unwrap(), true)), [2, 4]);
    let mut members = tree.into_members();
    assert!((0..len).all(|number| members.next().unwrap().key() == member(number).key()));
    assert!(members.next().is_none());
}
